package feedshift.gateway.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.Positions;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.gateway.routing.Countdown;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the log, store and gateway nodes of one data center have answered to some orders. */
final class Survey {
  private static final Duration TIMEOUT = Duration.ofMillis(1200);

  /**
   * A node that has yet to finish the purge.
   *
   * @param isStuck whether it cannot go on for now
   */
  record Wait(int node, String detail, boolean isStuck) {}

  private final Layout layout;
  private final Dc dc;
  private final Map<Integer, ErasureApi.LogReport> logs = new TreeMap<>();
  private final Map<Integer, ErasureApi.StoreReport> stores = new TreeMap<>();
  private final Map<Integer, ErasureApi.GatewayReport> gateways = new TreeMap<>();
  private final Map<Integer, Refused> silentLogs = new TreeMap<>();
  private final Map<Integer, Refused> silentStores = new TreeMap<>();

  private Survey(Layout layout, Dc dc) {
    this.dc = dc;
    this.layout = layout;
  }

  static void take(
      Layout layout, Loop loop, Dc dc, ErasureApi.Orders orders, Consumer<Survey> onDone) {
    Survey survey = new Survey(layout, dc);
    int[] logs = layout.nodes(dc, Role.LOG);
    int[] stores = layout.allStoreNodes(dc);
    int[] gateways = layout.nodes(dc, Role.GATEWAY);
    Runnable settled =
        new Countdown(
            logs.length + stores.length + gateways.length + 1,
            () -> {
              survey.excuseRetiredNodes();
              onDone.accept(survey);
            });
    survey.ask(loop, logs, ErasureApi.LOG, orders, survey.logs, survey.silentLogs, settled);
    survey.ask(loop, stores, ErasureApi.STORE, orders, survey.stores, survey.silentStores, settled);
    survey.ask(
        loop,
        gateways,
        ErasureApi.GATEWAY,
        Method.NONE,
        survey.gateways,
        /* refusals= */ new TreeMap<>(),
        settled);
    settled.run();
  }

  private <Q, R> void ask(
      Loop loop,
      int[] nodes,
      Method<Q, R> method,
      Q request,
      Map<Integer, R> answers,
      Map<Integer, Refused> refusals,
      Runnable settled) {
    for (int node : nodes) {
      loop.call(
          node,
          method,
          request,
          TIMEOUT.plusMillis(layout.slackMillis()),
          answer -> {
            answers.put(node, answer);
            settled.run();
          },
          refusal -> {
            refusals.put(node, refusal);
            settled.run();
          });
    }
  }

  /**
   * A node that has given all its data away may be stopped for good. While it answers, it counts.
   */
  private void excuseRetiredNodes() {
    silentLogs.keySet().removeIf(node -> !layout.hasLogWork(node));
    gateways.values().stream()
        .flatMapToInt(gateway -> Arrays.stream(gateway.retiredStores()))
        .forEach(silentStores::remove);
  }

  /** The highest orders that any log replica has taken. */
  ErasureApi.Orders orders(long lineage) {
    long purge = 0;
    long[] wanted = new long[layout.streams()];
    long[] horizon = new long[layout.streams()];
    for (ErasureApi.ReplicaReport replica : replicas().toList()) {
      purge = Math.max(purge, replica.orders().purge());
      Positions.raise(wanted, replica.partition(), replica.orders().wanted());
      Positions.raise(horizon, replica.partition(), replica.orders().horizon());
    }
    return new ErasureApi.Orders(lineage, purge, wanted, horizon);
  }

  /** Whether a majority of each partition's replicas has saved the purge of these orders. */
  boolean hasSaved(ErasureApi.Orders orders) {
    int[] counts = new int[layout.partitions()];
    replicas()
        .filter(it ->
            it.orders().purge() >= orders.purge()
                && it.orders().wanted().holds(Place.of(orders.wanted(), it.partition())))
        .forEach(it -> counts[it.partition()]++);
    return Arrays.stream(counts).allMatch(count -> count > Layout.RAFT_REPLICAS / 2);
  }

  /** Why something may still need the texts that were deleted just before a cut, or null. */
  @Nullable String whoNeedsCutsBefore(long cut) {
    // Every store node knows the whole plan, so the word of the best informed one is enough.
    if (stores.values().stream().noneMatch(store -> store.oldestNeededCut() >= cut)) {
      return "waiting for the reads and verifications that are under way";
    }
    return gateways.entrySet().stream()
        .filter(gateway -> gateway.getValue().oldestExportedCut() < cut)
        .map(gateway -> "waiting for an export from " + layout.nameOf(gateway.getKey()))
        .findFirst()
        .orElse(null);
  }

  /** The nodes whose files may still hold a text that the purge is to erase. */
  List<Wait> waits(ErasureApi.Orders orders) {
    List<Wait> waits = unsearched();
    logs.forEach((node, report) -> {
      for (ErasureApi.ReplicaReport replica : report.replicas()) {
        if (replica.finishedPurge() < orders.purge()
            || !replica.clean().holds(Place.of(orders.wanted(), replica.partition()))) {
          String obstacle = obstacleTo(replica, orders);
          boolean isStuck = !obstacle.isEmpty();
          waits.add(
              new Wait(
                  node,
                  "partition " + replica.partition() + ": " + (isStuck ? obstacle : "erasing"),
                  isStuck));
        }
      }
    });
    stores.forEach((node, report) -> {
      if (!Positions.hold(report.clean(), orders.wanted())) {
        boolean isStuck = !report.obstacle().isEmpty();
        waits.add(new Wait(node, isStuck ? report.obstacle() : "replacing its files", isStuck));
      }
    });
    return waits;
  }

  /** A replica passes over orders that are ahead of its log, and knows of no obstacle then. */
  private static String obstacleTo(ErasureApi.ReplicaReport replica, ErasureApi.Orders orders) {
    Place wanted = Place.of(orders.wanted(), replica.partition());
    boolean hasOrders =
        replica.orders().purge() >= orders.purge()
            && replica.orders().wanted().holds(wanted)
            && (Purger.isAwaited(orders) || replica.orders().horizon().holds(wanted));
    return hasOrders || !replica.obstacle().isEmpty()
        ? replica.obstacle()
        : "it has yet to save the order: its log is behind, or its disk fails";
  }

  /** The place of a partition through which all files of the data center are known to be clean. */
  Place cleanThrough(int partition) {
    List<Place> places =
        Stream.concat(
                replicas()
                    .filter(replica -> replica.partition() == partition)
                    .map(ErasureApi.ReplicaReport::clean),
                stores.values().stream().map(store -> Place.of(store.clean(), partition)))
            .toList();
    return !unsearched().isEmpty()
        ? new Place(0, 0)
        : new Place(
            places.stream().mapToLong(Place::east).min().orElse(0),
            places.stream().mapToLong(Place::west).min().orElse(0));
  }

  /** The nodes whose answers, if any, do not cover all that they must search. */
  private List<Wait> unsearched() {
    List<Wait> waits = new ArrayList<>();
    silentHolders()
        .forEach((node, refusal) ->
            waits.add(new Wait(node, "it does not answer: " + refusal.getMessage(), true)));
    logs.forEach((node, report) -> {
      if (report.workingNodes().length > 0
          && !Arrays.equals(report.workingNodes(), layout.workingLogNodes(dc))) {
        waits.add(
            new Wait(
                node,
                "it goes by other log nodes than the gateway: copy the cluster file to every machine",
                true));
      }
      IntStream.range(0, layout.partitions())
          .filter(partition -> layout.logSeats().seatOf(dc, partition, node) != LogSeats.NO_SEAT)
          .filter(
              partition -> report.replicas().stream().noneMatch(it -> it.partition() == partition))
          .forEach(partition ->
              waits.add(
                  new Wait(node, "partition " + partition + ": its replica is not open", true)));
    });
    return waits;
  }

  /** A node that is only a gateway has no events on its disk. */
  private Map<Integer, Refused> silentHolders() {
    Map<Integer, Refused> holders = new TreeMap<>(silentLogs);
    holders.putAll(silentStores);
    return holders;
  }

  private Stream<ErasureApi.ReplicaReport> replicas() {
    return logs.values().stream().flatMap(log -> log.replicas().stream());
  }
}
