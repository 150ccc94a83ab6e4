package feedshift.store;

import feedshift.core.api.ControlApi.CopyReport;
import feedshift.core.api.ControlApi.Served;
import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.core.api.HistoryApi;
import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi;
import feedshift.core.api.ViewApi.Edition;
import feedshift.core.config.View;
import feedshift.runtime.Bytes;
import feedshift.runtime.Disk;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.store.space.ListForecast;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's main {@link Layer}, and one for each optional view that control has enabled. Control and
 * the log deal with a shard's copies in all of them as one. The node's loop owns it.
 */
final class Layers {
  final Layer main;

  private final StoreNode node;
  private final IntFunction<ShardPlan> plans;
  private final Layer.Shared shared;

  /** In the order of their buckets in a digest, which is the same on every node. */
  private final Map<Edition, ViewLayer> views =
      new TreeMap<>(Comparator.comparing(Edition::view).thenComparingLong(Edition::key));

  private final Set<Edition> tidied = new HashSet<>();

  Layers(StoreNode node, Copies copies, IntFunction<ShardPlan> plans, Layer.Shared shared) {
    this.node = node;
    this.plans = plans;
    this.shared = shared;
    main = new Layer(node, copies, plans, shared);
    onLoop(StoreApi.BUCKET, this::nameRows);
    onLoop(HistoryApi.COMPARE, this::compareWithLog);
  }

  private <Q, R> void onLoop(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    node.host()
        .serve(
            method,
            (_, query) ->
                CompletableFuture.completedFuture(query).thenComposeAsync(handler, node.loop()));
  }

  Collection<ViewLayer> views() {
    return views.values();
  }

  Stream<Layer> all() {
    return Stream.concat(Stream.of(main), views().stream().map(view -> view.layer));
  }

  /** Takes the views of a new plan. */
  void follow(ViewApi.@Nullable States states) {
    Set<Edition> dropped = new HashSet<>(views.keySet());
    for (ViewApi.State state : states == null ? List.<ViewApi.State>of() : states.enabled()) {
      dropped.remove(state.edition());
      views
          .computeIfAbsent(
              state.edition(), _ -> new ViewLayer(state, node, main.copies, plans, shared))
          .follow(state);
    }
    views().stream()
        .filter(view -> dropped.contains(view.edition()))
        .forEach(view -> view.follow(new ViewApi.State(view.edition(), ViewApi.Phase.OFF, 0)));
  }

  /**
   * Once a keyed edition serves, deletes what others have left in its view's folder before this
   * start. An edition that has run since frees its own copies, and may still have files open.
   */
  void deleteOtherEditions(ViewLayer serving) {
    Edition edition = serving.edition();
    if (!serving.serves() || !edition.isKeyed() || tidied.contains(edition)) {
      return;
    }
    if (views().stream().filter(other -> other.view() == edition.view()).count() == 1) {
      Disk folder = node.host().disk().folder(edition.view().folder());
      folder.list().stream()
          .filter(name -> !name.equals(edition.toString()))
          .forEach(folder::delete);
      node.host().disk().delete(ListForecast.fileOf(edition.view(), false));
    }
    tidied.add(edition);
  }

  CopyReport reportOn(ShardReplica copy, long expectedBytes) {
    CopyReport report = main.reportOn(copy, expectedBytes);
    long served = hash(0, report.digest(), 0);
    long[] parts = new long[1 + View.values().length];
    parts[0] = served;
    int mainBuckets = report.digest().length;
    for (ViewLayer view : views()) {
      int firstBucket = report.digest().length;
      report = view.addTo(report);
      if (view.serves()) {
        served = hash(served, report.digest(), firstBucket);
        parts[1 + view.view().ordinal()] = hash(0, report.digest(), firstBucket);
      }
    }
    return report.digest().length > mainBuckets
        ? report.serving(new Served(served, parts))
        : report;
  }

  private static long hash(long seed, long[] digest, int firstBucket) {
    long hash = seed;
    for (int bucket = firstBucket; bucket < digest.length; bucket++) {
      hash = Bytes.mix(hash + 1) + digest[bucket];
    }
    return hash;
  }

  /** The node's work on the views that do not serve yet, or null if no view is enabled. */
  @Nullable List<ViewApi.Build> builds() {
    List<ViewApi.Build> builds =
        views().stream().filter(ViewLayer::isNew).map(ViewLayer::build).toList();
    return views.isEmpty() ? null : builds;
  }

  /**
   * Whether one part of a shard's copy is still applying a cut that another part has. A report then
   * has no news, and the end of that step makes one anyway.
   */
  boolean isHalfwayThroughACut() {
    for (ViewLayer view : views()) {
      for (ShardReplica own : view.layer.copies.all()) {
        ShardReplica copy = main.copies.get(own.shard);
        if (copy != null
            && view.isPartOf(own.shard)
            && (isCloseBehind(own, copy) || isCloseBehind(copy, own))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isCloseBehind(ShardReplica one, ShardReplica other) {
    return one.isLive && one.step != null && one.step.target().number() == other.appliedCut();
  }

  private CompletableFuture<StoreApi.BucketRows> nameRows(StoreApi.BucketQuery query) {
    Stream<Layer> digested =
        views().stream().filter(view -> view.isDigestedAt(query.cut())).map(view -> view.layer);
    int bucket = query.bucket();
    for (Layer layer : Stream.concat(Stream.of(main), digested).toList()) {
      if (bucket < layer.buckets) {
        CompletableFuture<StoreApi.BucketRows> answer = new CompletableFuture<>();
        layer.digester.nameRows(
            new StoreApi.BucketQuery(query.shard(), query.cut(), bucket), answer);
        return answer;
      }
      bucket -= layer.buckets;
    }
    throw new Refused(Refused.Reason.NOT_READY, "no digest here has bucket " + query.bucket());
  }

  private CompletableFuture<Method.None> compareWithLog(HistoryApi.Compare request) {
    CompletableFuture<Method.None> all = CompletableFuture.completedFuture(Method.NONE);
    for (Layer layer : all().toList()) {
      CompletableFuture<Method.None> done = new CompletableFuture<>();
      layer.historyCheck.compareLive(request.partition(), done);
      all = all.thenCompose(_ -> done);
    }
    return all;
  }
}
