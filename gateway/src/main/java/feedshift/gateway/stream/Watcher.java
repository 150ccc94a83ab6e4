package feedshift.gateway.stream;

import feedshift.core.config.View;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Session;
import feedshift.gateway.query.CountsBatch;
import feedshift.gateway.query.Query;
import feedshift.runtime.Host;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One open answer of server-sent events. It is given new counters only when its client has taken
 * the last event, so one that stops reading costs nothing more.
 */
final class Watcher implements Response.Stream {
  /** Proxies close an answer that stays silent for long. */
  private static final long HEARTBEAT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final String HEARTBEAT = ":\n\n";

  final Query.Counts counts;
  final long viewer;
  final @Nullable View view;
  final Session session;

  /** When its counters are to be read next. */
  long dueNanos;

  /** How many of its reads have failed in a row. */
  int failures;

  /** The cluster's history when its session was last checked. */
  String history = "";

  private final Host host;
  private final BooleanSupplier isWanted;
  private @Nullable Consumer<byte[]> client;
  private @Nullable String unsent;

  /** The first answer comes as JSON, so it is kept until a later one gives {@link #sum}. */
  private @Nullable String firstJson;

  /** That of the last counters that it was given. */
  private long sum = -1;

  private boolean isBehind;
  private long sentNanos;
  private boolean isOver;

  Watcher(
      Host host,
      Query.Counts counts,
      long viewer,
      @Nullable View view,
      Session session,
      BooleanSupplier isWanted) {
    this.host = host;
    this.counts = counts;
    this.viewer = viewer;
    this.view = view;
    this.session = session;
    this.isWanted = isWanted;
  }

  void begin(ByteBuffer body, @Nullable String behind) {
    String json = StandardCharsets.UTF_8.decode(body).toString();
    firstJson = json;
    sendEvent(json, behind);
  }

  /** Sends the counters if they have changed, or if this side has fallen behind or caught up. */
  void update(CountsBatch.Share answer, @Nullable String behind, JsonOut scratch) {
    boolean isSilent = host.nanoTime() - sentNanos > HEARTBEAT_NANOS;
    boolean hasNews = isBehind != (behind != null) || (isBehind && isSilent);
    if (hasNews || answer.sum() != sum) {
      String json = StandardCharsets.UTF_8.decode(answer.write(scratch.clear()).view()).toString();
      if (hasNews || !json.equals(firstJson)) {
        sendEvent(json, behind);
      }
      sum = answer.sum();
      firstJson = null;
    } else if (isSilent) {
      send(HEARTBEAT);
    }
  }

  /** The ids by which its subjects are placed in shards. */
  LongStream keys() {
    return LongStream.concat(
        LongStream.concat(LongStream.of(counts.users()), LongStream.of(counts.restaurants())),
        counts.posts().stream().mapToLong(Query.PostId::author));
  }

  boolean isListening() {
    return client != null;
  }

  boolean isWanted() {
    return !isOver && isWanted.getAsBoolean();
  }

  void end() {
    isOver = true;
    flush();
  }

  @Override
  public void next(Consumer<byte[]> onChunk, Runnable onFailure) {
    client = onChunk;
    flush();
  }

  @Override
  public void close() {
    isOver = true;
    client = null;
  }

  private void sendEvent(String json, @Nullable String behind) {
    isBehind = behind != null;
    String data =
        behind == null
            ? json
            : json.substring(0, json.length() - 1) + ",\"behind\":" + behind + "}";
    // With this session, a client that opens the answer again sees no counter fall.
    send("id: " + session.encode() + "\ndata: " + data + "\n\n");
  }

  private void send(String text) {
    sentNanos = host.nanoTime();
    unsent = text;
    flush();
  }

  private void flush() {
    Consumer<byte[]> waiting = client;
    if (waiting != null && (unsent != null || isOver)) {
      byte[] chunk = unsent == null ? new byte[0] : unsent.getBytes(StandardCharsets.UTF_8);
      client = null;
      unsent = null;
      waiting.accept(chunk);
    }
  }
}
