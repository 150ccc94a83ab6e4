package feedshift.gateway.query;

import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import java.util.function.Consumer;

/** An answer with many posts, whose texts together can be too large to write at once. */
public abstract class EntriesAnswer implements Answer {
  /** An answer with more bytes of posts is written a chunk at a time, as its client takes it. */
  private static final int LARGE_BYTES = 192 * 1024;

  private static final int CHUNK_BYTES = 64 * 1024;

  abstract int entries();

  /** Writes the answer from an entry on, until it has written enough. Returns the next entry. */
  abstract int write(JsonOut json, int from, int enoughBytes);

  public final boolean isLarge() {
    return entries() > 0 && values().stateBytes() > LARGE_BYTES;
  }

  final Response entriesResponse() {
    if (!isLarge()) {
      return Response.unwrittenJson(out -> write(out, 0, Integer.MAX_VALUE));
    }
    long length = JsonOut.measure(out -> write(out, 0, Integer.MAX_VALUE));
    return Response.streamed("application/json", new Chunks())
        .with("Content-Length", Long.toString(length));
  }

  private final class Chunks implements Response.Stream {
    private final JsonOut json = new JsonOut();
    private int nextEntry;

    @Override
    public void next(Consumer<byte[]> onChunk, Runnable onFailure) {
      if (nextEntry < entries()) {
        nextEntry = write(json, nextEntry, CHUNK_BYTES);
      }
      onChunk.accept(json.takeChunk());
    }
  }
}
