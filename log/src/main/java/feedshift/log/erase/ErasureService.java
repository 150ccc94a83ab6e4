package feedshift.log.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi;
import feedshift.log.partition.Places;
import feedshift.log.seats.Leftovers.Leftover;
import feedshift.log.serve.SharedReads;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Standstill;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@link ErasureApi} for a log node's replicas. Safe on any thread. */
public final class ErasureService {
  private final Host host;
  private final Supplier<List<Eraser>> erasers;
  private final Supplier<List<Leftover>> leftovers;
  private final IntFunction<Eraser> byPartition;
  private final SharedReads reads;
  private final Standstill standstill;
  private @Nullable Loop thread;

  /**
   * {@code byPartition} refuses a partition that the node does not hold, and {@code leftovers}
   * reports its files of those.
   */
  public ErasureService(
      Host host,
      Supplier<List<Eraser>> erasers,
      Supplier<List<Leftover>> leftovers,
      IntFunction<Eraser> byPartition,
      SharedReads reads) {
    this.reads = reads;
    this.host = host;
    this.erasers = erasers;
    this.leftovers = leftovers;
    this.byPartition = byPartition;
    standstill = new Standstill(host);
  }

  /** {@code settled} ends once a replica knows that its entries so far are committed, or gone. */
  public void serve(IntFunction<CompletableFuture<?>> settled) {
    host.serve(
        ErasureApi.LOG,
        (_, orders) -> CompletableFuture.supplyAsync(() -> obey(orders), host.diskReaders()));
    host.serve(
        ErasureApi.ORDERS,
        (_, query) ->
            CompletableFuture.completedFuture(
                byPartition.apply(query.partition()).ordersFor(query.lineage())));
    host.serve(
        ErasureApi.DELETES,
        (_, query) ->
            settled
                .apply(query.partition())
                .thenCompose(_ -> lookups(query.partition()).deletes(query)));
    host.serve(
        ErasureApi.WAITING,
        (_, query) -> settled.apply(query.partition()).thenCompose(_ -> waiting(query)));
  }

  /** A pass does not note which of an author's texts it has had to leave, so all of them count. */
  private CompletableFuture<ErasureApi.Waiting> waiting(ErasureApi.WaitingQuery query) {
    Eraser eraser = byPartition.apply(query.partition());
    return eraser
        .lookups()
        .waiting(query, eraser.mayKeepTextOf(query.author()) ? Places.START : query.clean(), reads);
  }

  /** Takes deleted texts out of an export's range. {@code asked} is equal for a call's repeats. */
  public CompletableFuture<LogApi.Events> forExport(
      Object asked, LogApi.EventsQuery query, LogApi.Events range) {
    Eraser eraser = byPartition.apply(query.partition());
    return eraser
        .informed()
        .thenCompose(_ -> eraser.lookups().forExport(asked, query, range, reads));
  }

  private ErasureLookups lookups(int partition) {
    return byPartition.apply(partition).lookups();
  }

  private ErasureApi.LogReport obey(ErasureApi.Orders orders) {
    List<Eraser> present = erasers.get();
    // It is read first, so the replicas' reports go by a plan that is at least as new.
    int[] working = present.isEmpty() ? new int[0] : present.getFirst().workingLogNodes();
    present.forEach(eraser -> eraser.obey(orders, task -> thread().execute(task)));
    // The replicas take turns on a few threads, so one of them may wait long while others go on.
    String why =
        standstill.explain(
            present.stream().anyMatch(Eraser::isBusy),
            present.stream().mapToLong(Eraser::progress).sum());
    return new ErasureApi.LogReport(
        Stream.concat(
                present.stream().map(eraser -> eraser.report(why)),
                leftovers.get().stream().map(ErasureService::reportOf))
            .toList(),
        working,
        /* readsShortTexts= */ true);
  }

  private static ErasureApi.ReplicaReport reportOf(Leftover left) {
    return new ErasureApi.ReplicaReport(
        left.partition(),
        SavedOrders.NONE,
        0,
        Places.START,
        "its seat has moved, and texts may be left in " + left.name() + ": delete that if it stays",
        /* coversShortTexts= */ true);
  }

  /** The replicas share one thread, so the node rewrites one local file at a time. */
  private synchronized Loop thread() {
    if (thread == null) {
      thread = host.newLoop("log-erase");
    }
    return thread;
  }
}
