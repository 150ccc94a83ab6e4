package feedshift.gateway.stream;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StreamApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.event.EventView;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.query.EventJson;
import feedshift.runtime.ByteReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Asks each partition once for its next events, until a page of the stream is full. */
final class LogPass {
  /** It doubles with each try, since a silent replica is soon left but an archive may be slow. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);

  private static final int MOST_TRIES = 4;

  private final StreamEndpoint streams;
  private final Layout layout;
  private final StreamRequest request;
  private final long[] reached;
  private final long[] end;
  private final ArrayDeque<Integer> partitions = new ArrayDeque<>();
  private final List<byte[]> pieces = new ArrayList<>();
  private int events;
  private int bytes;

  /** It advances {@code reached} toward {@code end}. */
  LogPass(StreamEndpoint streams, StreamRequest request, long[] reached, long[] end) {
    this.streams = streams;
    this.request = request;
    this.reached = reached;
    this.end = end;
    layout = streams.node.layout();
    // The longest backlog goes first, so a reader that is behind advances in all partitions.
    IntStream.range(0, layout.partitions())
        .filter(partition -> backlog(partition) > 0)
        .boxed()
        .sorted(Comparator.comparingLong(partition -> -backlog(partition)))
        .forEach(partitions::add);
  }

  void run(Runnable onEnd, Consumer<Problem> onFailure) {
    if (partitions.isEmpty() || events == request.limit() || bytes >= streams.pageBytes) {
      onEnd.run();
    } else {
      ask(partitions.remove(), 0, () -> run(onEnd, onFailure), onFailure);
    }
  }

  boolean isEmpty() {
    return events == 0;
  }

  /** Safe on any thread, once the pass has ended. */
  void writeEvents(JsonOut json) {
    EventView event = new EventView();
    json.beginArray();
    for (byte[] piece : pieces) {
      for (ByteReader in = new ByteReader(piece); in.hasRemaining(); json.endObject()) {
        EventJson.writeOpenEvent(json, event.wrapNext(in));
      }
    }
    json.endArray();
  }

  private void ask(int partition, int tries, Runnable onAnswer, Consumer<Problem> onFailure) {
    int[] nodes = layout.logReplicas(streams.node.dc(), partition);
    int replica = streams.replicas[partition] % nodes.length;
    streams.loop.transfer(
        nodes[replica],
        StreamApi.READ,
        new StreamApi.ReadQuery(
            new LogApi.EventsQuery(
                partition, Place.of(reached, partition), Place.of(end, partition)),
            request.filter(),
            request.limit() - events,
            streams.pageBytes - bytes),
        FIRST_TIMEOUT.multipliedBy(1L << tries),
        answer -> {
          take(partition, answer);
          onAnswer.run();
        },
        _ -> {
          streams.replicas[partition] = replica + 1;
          if (tries + 1 < MOST_TRIES) {
            ask(partition, tries + 1, onAnswer, onFailure);
          } else {
            onFailure.accept(
                new Problem(503, "no replica of log partition " + partition + " gave its events"));
          }
        });
  }

  private void take(int partition, LogApi.Events answer) {
    for (Dc home : Dc.values()) {
      reached[layout.stream(home, partition)] = answer.reached().position(home);
    }
    pieces.add(answer.events());
    bytes += answer.events().length;
    EventView event = new EventView();
    for (ByteReader in = new ByteReader(answer.events()); in.hasRemaining(); events++) {
      event.wrapNext(in);
    }
  }

  private long backlog(int partition) {
    Place from = Place.of(reached, partition);
    Place to = Place.of(end, partition);
    return to.east() - from.east() + to.west() - from.west();
  }
}
