package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.LogApi;
import feedshift.core.LogApi.Place;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code GET /v1/admin/export}: every event of one cut, partition by partition. It reads the next
 * range only when the client has taken the last.
 */
final class Export implements VisibleCuts.Reader, Response.Stream {
  static final String PATH = "/v1/admin/export";

  private static final Logger LOG = LoggerFactory.getLogger(Export.class);
  private static final Duration CUT_DEADLINE = Duration.ofSeconds(5);
  private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int MAX_REFUSALS = 30;
  private static final Place START = new Place(0, 0);

  private final ReadContext reads;
  private final GatewayNode node;
  private final Exchange exchange;
  private boolean answered;
  private long[] end = {};
  private int partition;
  private Place reached = START;
  private int replica;

  Export(ReadContext reads, Exchange exchange) {
    this.reads = reads;
    this.exchange = exchange;
    node = reads.node;
  }

  /** The cut must hold what each reachable partition has acknowledged so far. */
  void start() {
    exchange.requireValidSession();
    node.log()
        .append(
            EventBatch.probe(node.layout()),
            reads.loop,
            receipt -> {
              receipt.recordIn(exchange.session(), node.layout(), node.dc());
              reads.cuts.fetch(this);
              reads.loop.schedule(
                  CUT_DEADLINE,
                  () ->
                      answer(
                          new Problem(503, "no cut with the saved events became visible in time")
                              .toResponse()));
            });
  }

  @Override
  public boolean isOver() {
    return answered;
  }

  @Override
  public void offer(Cut cut) {
    if (!exchange.session().isMetBy(cut, node.dc(), Session.NOBODY)) {
      reads.cuts.poll(this);
      return;
    }
    reads.cuts.whenSafe(
        this,
        cut,
        () -> {
          end = cut.positions();
          exchange.session().saw(cut);
          answer(
              Response.streamed("application/x-ndjson", this)
                  .with("Feedshift-Cut", Long.toString(cut.number())));
        });
  }

  @Override
  public void next(Consumer<byte[]> onChunk, Runnable onFailure) {
    while (partition < reads.partitions.size() && reached.equals(Place.of(end, partition))) {
      partition++;
      reached = START;
    }
    if (partition == reads.partitions.size()) {
      onChunk.accept(new byte[0]);
    } else {
      readRange(onChunk, onFailure, 0);
    }
  }

  private void readRange(Consumer<byte[]> onChunk, Runnable onFailure, int refusals) {
    int[] replicas = reads.partitions.get(partition).nodes();
    Consumer<RuntimeException> giveUp =
        failure -> {
          LOG.warn("An export broke off in partition {}", partition, failure);
          onFailure.run();
        };
    reads.loop.call(
        replicas[replica % replicas.length],
        LogApi.EVENTS,
        new LogApi.EventsQuery(partition, reached, Place.of(end, partition)),
        RANGE_TIMEOUT,
        range -> {
          reached = range.reached();
          if (range.events().length == 0) {
            next(onChunk, onFailure);
          } else {
            reads.loop.offload(
                node.host().workers(), () -> EventJson.toLines(range.events()), onChunk, giveUp);
          }
        },
        refusal -> {
          replica++;
          if (refusals < MAX_REFUSALS) {
            reads.loop.schedule(RETRY, () -> readRange(onChunk, onFailure, refusals + 1));
          } else {
            giveUp.accept(refusal);
          }
        });
  }

  private void answer(Response response) {
    if (!answered) {
      answered = true;
      exchange.send(response);
    }
  }
}
