package feedshift.log.erase;

import feedshift.core.api.DcState;
import feedshift.core.api.ErasureApi;
import feedshift.core.api.ErasureApi.PartitionOrders;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.log.partition.Partition;
import feedshift.log.partition.Places;
import feedshift.log.partition.RecentEntries;
import feedshift.log.recovery.ReplicaValidator;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches the orders that a starting replica may lack, because its disk is empty or old, it has
 * just taken its seat, or its data center was refilled. It runs on the replica's loop.
 */
final class OrdersRecovery {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final long LONG_AGO = 1;

  private final Partition partition;
  private final Loop loop;
  private final ReplicaValidator provenance;
  private final RecentEntries recent;
  private final SetAsideFiles setAside;
  private final SavedOrders saved;
  private final long purgeOfOldLogs;
  private final CompletableFuture<Boolean> firstTry = new CompletableFuture<>();

  /** Whether the replica began without the orders from before a refill. */
  private volatile boolean followsRefill;

  OrdersRecovery(
      Partition partition,
      Loop loop,
      ReplicaValidator provenance,
      RecentEntries recent,
      SetAsideFiles setAside,
      SavedOrders saved) {
    this.partition = partition;
    this.loop = loop;
    this.provenance = provenance;
    this.recent = recent;
    this.setAside = setAside;
    this.saved = saved;
    // The old logs' folders are renamed once the replica runs.
    purgeOfOldLogs = setAside.lastPurge();
  }

  void startOnceServing() {
    if (partition.isSeated() && provenance.isServing()) {
      attempt();
    } else {
      loop.schedule(POLL, this::startOnceServing);
    }
  }

  /** Ends once every source has answered or failed. Safe on any thread. */
  CompletableFuture<?> firstTry() {
    return firstTry;
  }

  private void attempt() {
    var _ =
        ask(partition.home(), provenance.lineage())
            .thenCompose(peers ->
                askAbroadIfNoneHasOrders(peers)
                    .thenApplyAsync(abroad -> adopt(peers, abroad), partition.host().diskReaders()))
            .whenCompleteAsync(
                (isComplete, _) -> {
                  firstTry.complete(true);
                  if (!Boolean.TRUE.equals(isComplete)) {
                    loop.schedule(RETRY, this::attempt);
                  }
                },
                loop);
  }

  /** The highest orders of some replicas, and how many of them gave no answer. */
  private record Heard(PartitionOrders orders, int silent) {
    static final Heard NOTHING = new Heard(SavedOrders.NONE, 0);

    Heard plus(Heard other) {
      return new Heard(SavedOrders.max(orders, other.orders), silent + other.silent);
    }
  }

  private CompletableFuture<Heard> ask(Dc dc, long lineage) {
    CompletableFuture<Heard> all = CompletableFuture.completedFuture(Heard.NOTHING);
    for (int node : partition.layout().logReplicas(dc, partition.number())) {
      if (node != partition.host().node()) {
        CompletableFuture<Heard> one = new CompletableFuture<>();
        loop.call(
            node,
            ErasureApi.ORDERS,
            new ErasureApi.OrdersQuery(partition.number(), lineage),
            TIMEOUT,
            held -> one.complete(new Heard(held.orders(), 0)),
            _ -> one.complete(new Heard(SavedOrders.NONE, 1)));
        all = all.thenCombine(one, Heard::plus);
      }
    }
    return all;
  }

  /** Later on, the other side's horizon may be ahead of an export or a verification here. */
  private CompletableFuture<Heard> askAbroadIfNoneHasOrders(Heard peers) {
    boolean isFirst =
        DcState.isOfRefill(provenance.lineage())
            && !DcState.isAbandoned(provenance.peerLineage())
            && SavedOrders.max(peers.orders(), saved.get()).horizon().equals(Places.START);
    return isFirst
        ? ask(partition.home().other(), provenance.peerLineage())
        : CompletableFuture.completedFuture(Heard.NOTHING);
  }

  /** Returns whether nothing is left to learn. It waits for the disk. */
  private boolean adopt(Heard peers, Heard abroad) {
    boolean isCarrying = setAside.areInUse();
    if (DcState.isOfRefill(provenance.lineage()) && (isCarrying || saved.get().purge() == 0)) {
      followsRefill = true;
    }
    Place end = recent.committed().place();
    PartitionOrders orders = peers.orders();
    if (followsRefill) {
      // The old logs' events get new positions, so the purge covers all that the log has.
      long purge = Math.max(abroad.orders().purge(), purgeOfOldLogs);
      boolean isOwed = purge > 0 && purge >= orders.purge();
      orders =
          SavedOrders.max(
              orders,
              new PartitionOrders(purge, isOwed ? end : Places.START, abroad.orders().horizon()));
    }
    if (!end.holds(Places.max(orders.wanted(), orders.horizon()))) {
      return false;
    }
    // The texts that it has copied may have waited for days, so its first pass is due at once.
    boolean hasCopiedDueTexts = !orders.horizon().equals(Places.START);
    saved.raiseDurably(orders, hasCopiedDueTexts ? LONG_AGO : partition.host().wallMillis());
    boolean hasAllOfTheRefill =
        !(followsRefill && isCarrying) && abroad.silent() <= Layout.RAFT_REPLICAS / 2;
    if (hasAllOfTheRefill) {
      followsRefill = false;
    }
    // An order is on a majority, of which this replica's lost disk may have been one.
    return hasAllOfTheRefill && peers.silent() == 0;
  }
}
