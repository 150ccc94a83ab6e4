package feedshift.log;

import feedshift.core.LogApi;
import feedshift.runtime.Bytes;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Refused;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Each full chunk of a replica's log as changes, shard by shard, so that a replay only reads its
 * own. The index is in memory, and the file is built again after a restart.
 */
final class StoredChanges {
  private static final String FILE = "changes";

  /** Part 0 is the headers, and part n + 1 is shard n. */
  private record Chunk(LogApi.Place to, long[] starts, int[] checksums) {}

  private final DiskFile file;
  private final Map<LogApi.Place, Chunk> chunks = new java.util.concurrent.ConcurrentHashMap<>();
  private volatile LogApi.Place end = Places.START;
  private volatile long bytes;

  StoredChanges(Disk folder) {
    folder.delete(FILE);
    file = folder.open(FILE);
  }

  LogApi.Place end() {
    return end;
  }

  /** Adds the chunk that starts at {@link #end}. One thread at a time. */
  void add(ChangeCache.Derived derived) {
    List<byte[]> parts = new ArrayList<>(List.of(derived.changes().shards()));
    parts.addFirst(derived.changes().headers());
    long[] starts = new long[parts.size() + 1];
    int[] checksums = new int[parts.size()];
    starts[0] = bytes;
    for (int i = 0; i < parts.size(); i++) {
      byte[] part = parts.get(i);
      file.write(starts[i], part, 0, part.length);
      checksums[i] = Bytes.checksum(part, 0, part.length);
      starts[i + 1] = starts[i] + part.length;
    }
    bytes = starts[parts.size()];
    chunks.put(end, new Chunk(derived.reached(), starts, checksums));
    end = derived.reached();
  }

  boolean answers(LogApi.ChangesQuery query) {
    Chunk chunk = chunks.get(query.from());
    return chunk != null && query.to().holds(chunk.to());
  }

  LogApi.Changes read(LogApi.ChangesQuery query) {
    Chunk chunk = Objects.requireNonNull(chunks.get(query.from()));
    return new LogApi.Changes(
        chunk.to(),
        read(chunk, 0),
        Arrays.stream(query.shards()).mapToObj(shard -> read(chunk, shard + 1)).toList());
  }

  private byte[] read(Chunk chunk, int part) {
    byte[] into = new byte[(int) (chunk.starts()[part + 1] - chunk.starts()[part])];
    file.read(chunk.starts()[part], into, 0, into.length);
    if (Bytes.checksum(into, 0, into.length) != chunk.checksums()[part]) {
      throw new Refused(Refused.Reason.NOT_READY, "stored changes fail their checksum");
    }
    return into;
  }
}
