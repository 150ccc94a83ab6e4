package feedshift.runtime.archive;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The parts of archived files that were read last. Safe on any thread. */
final class ReadCache {
  private static final int OVERHEAD_BYTES = 200;

  record Part(String key, long position, int length) {}

  private final long maxBytes;
  private final LinkedHashMap<Part, byte[]> byLastUse = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  ReadCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized byte @Nullable [] get(Part part) {
    return byLastUse.get(part);
  }

  synchronized void put(Part part, byte[] content) {
    if (byLastUse.put(part, content) == null) {
      bytes += part.length() + OVERHEAD_BYTES;
    }
    while (bytes > maxBytes) {
      bytes -= byLastUse.pollFirstEntry().getKey().length() + OVERHEAD_BYTES;
    }
  }

  synchronized void clear() {
    byLastUse.clear();
    bytes = 0;
  }
}
