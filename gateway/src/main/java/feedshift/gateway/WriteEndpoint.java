package feedshift.gateway;

import feedshift.core.EventType;
import feedshift.runtime.Loop;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code POST /v1/events} and {@code /v1/admin/restore}: checks the whole body, and only then hands
 * it to the log.
 */
final class WriteEndpoint {
  static final String RESTORE_PATH = "/v1/admin/restore";

  private static final Logger LOG = LoggerFactory.getLogger(WriteEndpoint.class);

  /** A larger body would hold the loop's pages up for longer than a hop to a worker takes. */
  private static final int INLINE_BYTES = 16 * 1024;

  /** Stores number posts and deletes below 2^31. The margin is for those on their way. */
  static final long MOST_POSTS = 2_000_000_000;

  static final long MOST_POSTS_AND_DELETES = 2_100_000_000;

  private final GatewayNode node;
  private final Loop loop;
  private final boolean restores;

  WriteEndpoint(GatewayNode node, Loop loop, boolean restores) {
    this.node = node;
    this.loop = loop;
    this.restores = restores;
  }

  void handle(Exchange exchange) {
    Request request = exchange.request();
    boolean lines = holdsLines(request);
    boolean gzip = isGzip(request);
    long now = node.host().wallMillis();
    Supplier<EventBatch> parse =
        () ->
            EventParser.parse(
                gzip ? inflate(request.body()) : request.body(), lines, node.layout(), now);
    if (!gzip && request.body().length <= INLINE_BYTES) {
      save(exchange, parse.get());
      return;
    }
    loop.offload(
        node.host().workers(),
        parse,
        batch -> save(exchange, batch),
        failure -> {
          if (failure instanceof Problem problem) {
            exchange.fail(problem);
          } else {
            LOG.error("Could not parse a write", failure);
            exchange.fail(new Problem(500, "the gateway failed: see its log"));
          }
        });
  }

  /** Once in the log, a post that the stores cannot number would stop them all for good. */
  private boolean hasRoomFor(EventBatch batch) {
    StatusBoard.Seen seen = node.status().latest();
    long posts = seen == null ? 0 : seen.status().posts();
    return posts < MOST_POSTS
        || (batch.types().stream().noneMatch(EventType::isPost)
            && (posts < MOST_POSTS_AND_DELETES || !batch.types().contains(EventType.DELETE)));
  }

  private void save(Exchange exchange, EventBatch batch) {
    if (!hasRoomFor(batch)) {
      exchange.fail(
          new Problem(503, "the cluster is full: it holds at most two billion posts and deletes"));
      return;
    }
    if (restores) {
      batch.markAsRestore();
    }
    node.log()
        .append(
            batch,
            loop,
            receipt -> {
              receipt.recordIn(exchange.session(), node.layout(), node.dc());
              exchange.send(receipt.toResponse());
            });
  }

  private static boolean holdsLines(Request request) {
    String[] parts = normalized(request, "content-type").replace("\"", "").split(";", -1);
    for (int i = 1; i < parts.length; i++) {
      String parameter = parts[i].strip();
      if (parameter.startsWith("charset=")
          && !parameter.equals("charset=utf-8")
          && !parameter.equals("charset=utf8")) {
        throw new Problem(415, "the only charset is utf-8");
      }
    }
    return switch (parts[0].strip()) {
      case "application/json" -> false;
      case "application/x-ndjson" -> true;
      default ->
          throw new Problem(415, "Content-Type must be application/json or application/x-ndjson");
    };
  }

  private static boolean isGzip(Request request) {
    return switch (normalized(request, "content-encoding")) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default -> throw new Problem(415, "the only Content-Encoding is gzip");
    };
  }

  private static String normalized(Request request, String header) {
    String value = request.header(header);
    return value == null ? "" : value.strip().toLowerCase(Locale.ROOT);
  }

  private static byte[] inflate(byte[] body) {
    try (GZIPInputStream in = new GZIPInputStream(new ByteArrayInputStream(body), 16 * 1024)) {
      byte[] inflated = in.readNBytes(Request.MAX_BODY_BYTES + 1);
      if (inflated.length > Request.MAX_BODY_BYTES) {
        throw Problem.bodyTooLarge();
      }
      return inflated;
    } catch (IOException e) {
      throw new Problem(400, "the body is not valid gzip");
    }
  }
}
