package feedshift.log.identity;

import feedshift.engine.CellSink;
import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import java.util.Objects;
import java.util.function.Consumer;

/** Takes cells of identities, and gives their sightings back in order of time. It sorts on disk. */
final class TimeSort implements CellSink, AutoCloseable {
  private static final int SIGHTING_BYTES = 64;
  private static final int MOST_PAUSES = 60_000;

  private final RowStore runs;
  private final long secret;
  private final Pacer pacer;
  private final int chunkSize;
  private IdentityTable chunk = new IdentityTable(0);

  TimeSort(
      Host host,
      Disk scratch,
      long memory,
      long secret,
      Pacer pacer,
      Consumer<DamagedData> onDamage) {
    this.secret = secret;
    this.pacer = pacer;
    chunkSize = Integer.highestOneBit(Math.clamp(memory / SIGHTING_BYTES, 16, 1 << 20));
    runs = Tables.open(host, scratch, 0, onDamage);
  }

  /** Tells apart the identities of one millisecond. The secret keeps users from choosing a key. */
  static long keyOf(long actor, long id, long secret) {
    return Bytes.mix(actor ^ secret, id) >>> 1;
  }

  @Override
  public void add(long actor, long id, byte[] value, int offset, int length) {
    for (ByteReader in = new ByteReader(value, offset, length); in.hasRemaining(); ) {
      long hash = in.getLong();
      long where = in.getSignedVarLong();
      long stamp = in.getVarLong();
      // The time is now the row, so only the stamp's lowest bit is kept.
      chunk.add(IdentityMatches.timeOf(stamp), keyOf(actor, id, secret), hash, where, stamp & 1);
      if (chunk.size() == chunkSize) {
        endChunk();
      }
    }
  }

  void writeTo(CellSink out) {
    endChunk();
    try (Snapshot sorted = Objects.requireNonNull(Tables.newest(runs))) {
      sorted.scan(Tables.IDENTITIES, out, pacer);
    }
  }

  private void endChunk() {
    try (RunBuilder run = runs.newRun(Long.MAX_VALUE, pacer)) {
      chunk.writeSorted(run.table(Tables.IDENTITIES));
      runs.append(run.finish(), new byte[0]);
    }
    runs.forgetBefore(runs.version());
    chunk = new IdentityTable(0);
    // Merges keep the open files few. If they have failed, the sort goes on without them.
    for (int i = 0; i < MOST_PAUSES && runs.isBehind(); i++) {
      pacer.step();
    }
  }

  @Override
  public void close() {
    runs.close();
  }
}
