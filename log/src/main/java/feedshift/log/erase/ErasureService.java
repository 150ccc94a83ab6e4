package feedshift.log.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves {@link ErasureApi} for a log node's replicas. Safe on any thread. */
public final class ErasureService {
  private final Host host;
  private final List<Eraser> erasers;
  private final IntFunction<Eraser> byPartition;
  private @Nullable Loop thread;

  /** {@code byPartition} refuses a partition that the node does not hold. */
  public ErasureService(Host host, List<Eraser> erasers, IntFunction<Eraser> byPartition) {
    this.host = host;
    this.erasers = erasers;
    this.byPartition = byPartition;
  }

  /** {@code settled} ends once a replica knows that its entries so far are committed, or gone. */
  public void serve(IntFunction<CompletableFuture<?>> settled) {
    host.serve(
        ErasureApi.LOG,
        (_, orders) -> CompletableFuture.supplyAsync(() -> obey(orders), host.diskReaders()));
    host.serve(
        ErasureApi.DELETES,
        (_, query) ->
            settled
                .apply(query.partition())
                .thenCompose(_ -> lookups(query.partition()).deletes(query)));
    host.serve(
        ErasureApi.WAITING,
        (_, query) ->
            settled
                .apply(query.partition())
                .thenCompose(_ -> lookups(query.partition()).waiting(query)));
  }

  /** Takes deleted texts out of an export's range. */
  public CompletableFuture<LogApi.Events> forExport(LogApi.EventsQuery query, LogApi.Events range) {
    return lookups(query.partition()).forExport(query, range);
  }

  private ErasureLookups lookups(int partition) {
    return byPartition.apply(partition).lookups();
  }

  private ErasureApi.LogReport obey(ErasureApi.Orders orders) {
    erasers.forEach(eraser -> eraser.obey(orders, task -> thread().execute(task)));
    return new ErasureApi.LogReport(erasers.stream().map(Eraser::report).toList());
  }

  /** The replicas share one thread, so the node rewrites one local file at a time. */
  private synchronized Loop thread() {
    if (thread == null) {
      thread = host.newLoop("log-erase");
    }
    return thread;
  }
}
