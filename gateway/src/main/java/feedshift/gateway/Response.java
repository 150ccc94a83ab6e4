package feedshift.gateway;

import feedshift.runtime.MetricsText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response, apart from its transport.
 *
 * @param body good only until the callback that receives the response returns
 * @param stream if present, it gives the body in place of {@code body}
 */
public record Response(
    int status, Map<String, String> headers, ByteBuffer body, @Nullable Stream stream) {
  /** A long body, pulled one chunk at a time on the gateway's loop. */
  public interface Stream {
    /** Calls one of the two, once. An empty chunk is the end. */
    void next(Consumer<byte[]> onChunk, Runnable onFailure);

    /** Called once, when the body has been sent or the client has gone. */
    default void close() {}
  }

  static Response of(int status, String contentType, ByteBuffer body) {
    return new Response(status, new LinkedHashMap<>(), body, null)
        .with("Content-Type", contentType);
  }

  static Response json(int status, JsonOut json) {
    return of(status, "application/json", json.view());
  }

  static Response metrics(String text) {
    return of(200, MetricsText.CONTENT_TYPE, StandardCharsets.UTF_8.encode(text));
  }

  static Response streamed(String contentType, Stream stream) {
    return new Response(200, new LinkedHashMap<>(), ByteBuffer.allocate(0), stream)
        .with("Content-Type", contentType);
  }

  /** The same streamed response, with a task to run when its stream is closed. */
  Response onClose(Runnable task) {
    Stream inner = Objects.requireNonNull(stream);
    return new Response(
        status,
        headers,
        body,
        new Stream() {
          @Override
          public void next(Consumer<byte[]> onChunk, Runnable onFailure) {
            inner.next(onChunk, onFailure);
          }

          @Override
          public void close() {
            inner.close();
            task.run();
          }
        });
  }

  Response with(String header, String value) {
    headers.put(header, value);
    return this;
  }
}
