package feedshift.log.archive;

import feedshift.core.api.ArchiveApi;
import feedshift.core.api.ArchiveApi.Keys;
import feedshift.core.api.ArchiveApi.OwnerKey;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The keys by which a cluster owns its archives. They pass from one log node's memory to another's
 * and reach no data folder, so no copy of a cluster has one. The log nodes of both data centers
 * hold both keys, so either side can restart as a whole. One loop owns it.
 */
public final class OwnerKeys {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** In a rolling restart, a node must get the keys before their last holder stops. */
  private static final Duration QUICK_PERIOD = Duration.ofMillis(500);

  private static final int QUICK_ROUNDS = 40;

  private final Host host;
  private final Layout layout;
  private final Loop loop;
  private final boolean isOfNewCluster;
  private final Set<Integer> nodesOfNewCluster = new TreeSet<>();
  private volatile Keys held;
  private Runnable onNews = () -> {};

  private OwnerKeys(Host host, Layout layout, boolean isOfNewCluster) {
    this.host = host;
    this.layout = layout;
    this.isOfNewCluster = isOfNewCluster;
    loop = host.newLoop("archive-keys");
    held = new Keys(OwnerKey.NONE, OwnerKey.NONE, isOfNewCluster);
  }

  /** {@code isOfNewCluster} is as in {@link Keys}. */
  public static OwnerKeys start(Host host, Layout layout, boolean isOfNewCluster) {
    OwnerKeys keys = new OwnerKeys(host, layout, isOfNewCluster);
    host.serve(
        ArchiveApi.SHARE_KEYS,
        (from, heard) -> CompletableFuture.supplyAsync(() -> keys.learn(from, heard), keys.loop));
    keys.loop.execute(() -> keys.round(0));
    return keys;
  }

  Loop loop() {
    return loop;
  }

  /** Safe on any thread. */
  OwnerKey of(Dc dc) {
    return dc == Dc.EAST ? held.east() : held.west();
  }

  /** The task runs when a key has changed, or another node has turned out to be new. */
  void onNews(Runnable task) {
    onNews = task;
  }

  /** Whether this node and all those others have started a new cluster. */
  boolean areOfNewCluster(int... nodes) {
    return isOfNewCluster
        && Arrays.stream(nodes).allMatch(it -> it == host.node() || nodesOfNewCluster.contains(it));
  }

  /** Takes a new key, offers it to all log nodes, and gives those that have not answered. */
  CompletableFuture<List<Integer>> spread(Dc dc, OwnerKey key) {
    learn(
        host.node(),
        new Keys(dc == Dc.EAST ? key : OwnerKey.NONE, dc == Dc.WEST ? key : OwnerKey.NONE, false));
    return share();
  }

  private Keys learn(int node, Keys heard) {
    Keys before = held;
    held =
        new Keys(
            before.east().orNewer(heard.east()),
            before.west().orNewer(heard.west()),
            isOfNewCluster);
    boolean isNewcomer = isOfNewCluster && heard.isOfNewCluster() && nodesOfNewCluster.add(node);
    if (isNewcomer || !held.equals(before)) {
      onNews.run();
    }
    return held;
  }

  private void round(int number) {
    List<Dc> withArchive =
        layout.config().dcs().stream().filter(dc -> layout.config().archiveOf(dc) != null).toList();
    if (!withArchive.isEmpty()) {
      var _ = share();
    }
    boolean lacksOne = withArchive.stream().map(this::of).anyMatch(OwnerKey.NONE::equals);
    loop.schedule(
        lacksOne && number < QUICK_ROUNDS ? QUICK_PERIOD : PERIOD, () -> round(number + 1));
  }

  private CompletableFuture<List<Integer>> share() {
    List<Integer> silent = new ArrayList<>();
    CompletableFuture<?>[] calls =
        Arrays.stream(Dc.values())
            .flatMapToInt(dc -> Arrays.stream(layout.nodes(dc, Role.LOG)))
            .filter(node -> node != host.node())
            .mapToObj(node -> shareWith(node, silent))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(calls).thenApply(_ -> silent);
  }

  private CompletableFuture<?> shareWith(int node, List<Integer> silent) {
    CompletableFuture<Object> call = new CompletableFuture<>();
    loop.call(
        node,
        ArchiveApi.SHARE_KEYS,
        held,
        TIMEOUT,
        heard -> call.complete(learn(node, heard)),
        _ -> call.complete(silent.add(node)));
    return call;
  }
}
