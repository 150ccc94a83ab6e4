package feedshift.store.copies;

import feedshift.core.config.Layout;
import feedshift.engine.Store;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.NewerFormat;

/**
 * What a store saves with its data, so that the two can never disagree.
 *
 * @param format the version of the tables' cells
 * @param positions how much of each stream the data holds
 * @param owner see {@link #ownerOf}
 * @param checksums the log's checksum of each stream at its position, or 0 where that is not known.
 *     Releases before 0.5.0 lack them, and skip them
 * @param isCurrent whether all of the data is known to be derived by today's rules. Releases up to
 *     0.9.1 lack it, and skip it
 */
public record Mark(int format, long[] positions, long owner, long[] checksums, boolean isCurrent) {
  /** The owner of an empty store. */
  static final long NOBODY = 0;

  private static final int FORMAT = 3;

  /** Its cells are valid in today's format, which only adds trimmed posts. */
  private static final int OLDEST_FORMAT = 2;

  private static final Codec<Mark> CODEC = Codec.of(Mark.class).paddedWithZeros(2);

  Mark(int format, long[] positions, long owner) {
    this(format, positions, owner, new long[0], true);
  }

  public static byte[] encode(long[] positions, long owner, long... checksums) {
    return encode(positions, owner, checksums, true);
  }

  public static byte[] encode(long[] positions, long owner, long[] checksums, boolean isCurrent) {
    return CODEC.encode(new Mark(FORMAT, positions, owner, checksums, isCurrent));
  }

  /** The same mark for a copy of the store's files. */
  public byte[] encodeFor(long newOwner) {
    return CODEC.encode(new Mark(format, positions, newOwner, checksums, isCurrent));
  }

  /** A stream's checksum, or 0. */
  public long checksum(int stream) {
    return stream < checksums.length ? checksums[stream] : 0;
  }

  /** Whether two checksums of one stream at one position are both known, and differ. */
  public static boolean differ(long one, long other) {
    return one != 0 && other != 0 && one != other;
  }

  public static void requireSameEvents(long one, long other) {
    if (differ(one, other)) {
      throw otherEvents();
    }
  }

  public static DamagedData otherEvents() {
    return new DamagedData("it holds other events than the log, which has been put back");
  }

  /**
   * Names one shard of one history of a data center. It names the node too, since verification
   * takes a copy without {@link Origins} for a build of the node's own.
   */
  static long ownerOf(long lineage, int node, int shard) {
    return Bytes.mix(Bytes.mix(lineage, node), shard) | 1;
  }

  public static Mark of(Store store, Layout layout) {
    return decode(store.position(), layout);
  }

  public static Mark decode(byte[] bytes, Layout layout) {
    if (bytes.length == 0) {
      return new Mark(FORMAT, new long[layout.streams()], NOBODY);
    }
    int format = (int) new ByteReader(bytes).getSignedVarLong();
    NewerFormat.check("a shard", format, FORMAT);
    if (format < OLDEST_FORMAT) {
      throw new DamagedData("its tables are of an earlier release");
    }
    return CODEC.decode(bytes);
  }
}
