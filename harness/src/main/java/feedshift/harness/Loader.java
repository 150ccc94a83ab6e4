package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Sends a stretch of each data center's stream through ordinary ingest, as fast as it is taken. */
final class Loader {
  private static final int BATCH_EVENTS = 5000;
  private static final int CONNECTIONS_PER_GATEWAY = 8;
  private static final int CONNECTIONS_PER_CORE = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private interface Source {
    void write(EventWriter writer, int dc, long position);
  }

  private final Rig rig;
  private final Source source;
  private final Workload workload;
  private final long from;
  private final long to;
  private final AtomicLong sent = new AtomicLong();
  private final long started = System.nanoTime();

  private Loader(Rig rig, Workload workload, Source source, long from, long to) {
    this.source = source;
    this.rig = rig;
    this.workload = workload;
    this.from = from;
    this.to = to;
  }

  /**
   * Returns when this machine's shares of the positions from {@code from} to {@code to} are saved.
   */
  static void send(Rig rig, Workload workload, List<Share> shares, long from, long to) {
    new Loader(rig, workload, EventWriter::write, from, to).send(shares);
  }

  /** The same for a side stream. */
  static void sendSide(
      Rig rig, Workload workload, int side, List<Share> shares, long from, long to) {
    Source source = (writer, dc, position) -> writer.writeSide(side, dc, position);
    new Loader(rig, workload, source, from, to).send(shares);
  }

  private void send(List<Share> shares) {
    long total = shares.stream().mapToLong(this::eventsOf).sum();
    List<Runnable> senders = new ArrayList<>();
    for (Share share : shares) {
      int wanted =
          Math.ceilDiv(
              CONNECTIONS_PER_GATEWAY * rig.cluster().gateways(share.dc()).size(), share.count());
      int connections =
          Math.min(wanted, Math.max(1, CONNECTIONS_PER_CORE * Rig.CORES / shares.size()));
      AtomicLong nextBatch = new AtomicLong(share.rank());
      // One client sees all open requests, so they do not pile up at a gateway whose window is
      // full.
      Client client = rig.newClient(share.dc());
      for (int i = 0; i < connections; i++) {
        senders.add(() -> sendBatches(client, share, nextBatch, total));
      }
    }
    Threads.runAll(senders);
  }

  private long eventsOf(Share share) {
    long stride = (long) share.count() * BATCH_EVENTS;
    return LongStream.iterate(
            from + (long) share.rank() * BATCH_EVENTS, start -> start < to, start -> start + stride)
        .map(start -> Math.min(BATCH_EVENTS, to - start))
        .sum();
  }

  private void sendBatches(Client client, Share share, AtomicLong nextBatch, long total) {
    EventWriter writer = new EventWriter(workload);
    long start;
    while ((start = from + nextBatch.getAndAdd(share.count()) * BATCH_EVENTS) < to) {
      for (long position = start; position < Math.min(to, start + BATCH_EVENTS); position++) {
        source.write(writer, share.dc(), position);
      }
      int events = writer.events();
      Request request = Request.events(writer.take(), rig.cluster().appToken(), TIMEOUT);
      Answer answer = client.insist(request);
      if (!rig.findings().check(share.dc(), request, () -> answer.checkSaved(events))) {
        throw new RunFailed("ingest did not save a valid batch; " + answer);
      }
      long done = sent.addAndGet(events);
      rig.progress()
          .tick(() ->
              "sent %,d of %,d events, %,.0f a second"
                  .formatted(done, total, done * 1e9 / (System.nanoTime() - started)));
    }
  }
}
