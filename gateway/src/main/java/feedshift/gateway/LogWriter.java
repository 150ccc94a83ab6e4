package feedshift.gateway;

import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A node's one way into the log. All its loops' writes meet here, on the shared loop, so that they
 * merge into few appends and the messages cost the pages' loops nothing.
 */
final class LogWriter {
  /** A request of this many events counts as part of an import. */
  private static final int BULK_EVENTS = 2000;

  private static final Duration TICK = Duration.ofMillis(50);

  private final Host host;
  private final Loop loop;
  private final GatewayMetrics metrics;
  private final ByteBudget budget;
  private final AppendLink link;
  private final List<PartitionWriter> partitions;
  private volatile boolean reachedAll;

  LogWriter(Host host, Loop loop, Layout layout, GatewayMetrics metrics) {
    this.host = host;
    this.loop = loop;
    this.metrics = metrics;
    budget = ByteBudget.forHeap(host.heapBytes());
    Dc dc = layout.node(host.node()).dc();
    var detour = new Detour<>(host, loop, layout, Detour.APPEND);
    link = new AppendLink(loop, layout, host.node());
    partitions =
        IntStream.range(0, layout.partitions())
            .mapToObj(p ->
                new PartitionWriter(
                    host, loop, p, layout.logReplicas(dc, p), detour, link, metrics))
            .toList();
  }

  /** Call on the shared loop. */
  void start() {
    link.start();
    loop.every(
        TICK,
        () -> {
          partitions.forEach(PartitionWriter::tick);
          reachedAll = partitions.stream().allMatch(PartitionWriter::hasAnswered);
        });
  }

  /** Whether every partition has answered since the node started. Thread-safe. */
  boolean reachedAll() {
    return reachedAll;
  }

  /** Saves a batch, and hands its receipt over on the caller's loop. Thread-safe. */
  void append(EventBatch batch, Loop caller, Consumer<Receipt> onDone) {
    Receipt receipt = new Receipt(batch, partitions.size());
    long bytes = batch.bytes();
    if (batch.parts().isEmpty()) {
      onDone.accept(receipt);
    } else if (budget.tryTake(bytes, bytes)) {
      loop.execute(() ->
          enqueue(
              batch,
              receipt,
              () -> {
                budget.giveBack(bytes);
                receipt.countIn(metrics);
                caller.execute(() -> onDone.accept(receipt));
              }));
    } else {
      receipt.fail(Problem.busy());
      onDone.accept(receipt);
    }
  }

  private void enqueue(EventBatch batch, Receipt receipt, Runnable onAllSettled) {
    Runnable settled = new Countdown(batch.parts().size(), onAllSettled);
    long now = host.nanoTime();
    boolean isBulk = batch.size() >= BULK_EVENTS;
    for (EventBatch.Part part : batch.parts()) {
      partitions
          .get(part.partition())
          .add(new PartitionWriter.Write(part, isBulk, batch.isRestore(), receipt, now, settled));
    }
  }
}
