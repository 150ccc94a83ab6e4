package feedshift.gateway;

import feedshift.runtime.Loop;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code POST /v1/events} and {@code /v1/admin/restore}: checks the whole body, and only then hands
 * it to the log.
 */
final class WriteEndpoint {
  static final String RESTORE_PATH = "/v1/admin/restore";
  static final List<String> RESTORE_PARAMETERS = List.of("dc", "rivals");

  private static final Logger LOG = LoggerFactory.getLogger(WriteEndpoint.class);

  /** A larger body would hold the loop's pages up for longer than a hop to a worker takes. */
  private static final int INLINE_BYTES = 16 * 1024;

  private static final int MAX_BYTES_IN_QUESTION = 1 << 20;

  private final GatewayNode node;
  private final Loop loop;
  private final Handover receipts;

  /** The size of the batches that wait for the log's word on their {@link FutureEvents}. */
  private long bytesInQuestion;

  WriteEndpoint(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    receipts = new Handover(loop);
  }

  void write(Exchange exchange) {
    handle(exchange, node.host().wallMillis(), false);
  }

  /** A backup's events were valid when they were saved, so this cluster's clock has no say. */
  void restore(Exchange exchange, Parameters parameters) {
    boolean rivals = parameters.choice("rivals", "true", "false").equals("true");
    handle(exchange, EventParser.LAST_MILLIS, rivals);
  }

  private void handle(Exchange exchange, long now, boolean savesRivals) {
    Request request = exchange.request();
    boolean lines = holdsLines(request);
    boolean gzip = isGzip(request);
    Consumer<EventBatch> onParsed =
        batch -> {
          if (savesRivals) {
            batch.markAsRestore();
          }
          checkTimesAndSave(exchange, batch);
        };
    Supplier<EventBatch> parse =
        () ->
            EventParser.parse(
                gzip ? inflate(request.body()) : request.body(), lines, node.layout(), now);
    if (!gzip && request.body().length <= INLINE_BYTES) {
      onParsed.accept(parse.get());
      return;
    }
    loop.offload(
        node.host().workers(),
        parse,
        onParsed,
        failure -> {
          if (failure instanceof Problem problem) {
            exchange.fail(problem);
          } else {
            LOG.error("Could not parse a write", failure);
            exchange.fail(new Problem(500, "the gateway failed: see its log"));
          }
        });
  }

  private void checkTimesAndSave(Exchange exchange, EventBatch batch) {
    FutureEvents future = batch.future();
    if (future == null) {
      save(exchange, batch);
    } else if (bytesInQuestion > MAX_BYTES_IN_QUESTION) {
      exchange.fail(Problem.busy());
    } else {
      long bytes = batch.bytes();
      bytesInQuestion += bytes;
      future.check(
          node,
          loop,
          problem -> {
            bytesInQuestion -= bytes;
            if (problem == null) {
              save(exchange, batch);
            } else {
              exchange.fail(problem);
            }
          });
    }
  }

  private void save(Exchange exchange, EventBatch batch) {
    node.log()
        .append(
            batch,
            receipts,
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

  /** The JDK's decoder would ignore whatever follows a member and is not another. */
  private static byte[] inflate(byte[] body) {
    try (InputStream in =
        GzipCompressorInputStream.builder()
            .setInputStream(new ByteArrayInputStream(body))
            .setDecompressConcatenated(true)
            .get()) {
      byte[] inflated = in.readNBytes(Request.MAX_BODY_BYTES + 1);
      if (inflated.length > Request.MAX_BODY_BYTES) {
        throw Problem.bodyTooLarge();
      }
      return inflated;
    } catch (IOException e) {
      throw new Problem(
          400,
          "the body is not valid gzip: "
              + Objects.requireNonNullElse(e.getMessage(), "it is cut short"));
    }
  }
}
