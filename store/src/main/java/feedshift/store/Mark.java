package feedshift.store;

import feedshift.core.Layout;
import feedshift.engine.Store;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.NewerFormat;

/**
 * What a store saves with its data, so that the two can never disagree.
 *
 * @param format the version of the tables' cells
 * @param positions how much of each stream the data holds
 * @param directorySize how much of the post directory the data may refer to
 * @param owner see {@link #ownerOf}
 */
record Mark(int format, long[] positions, int directorySize, long owner) {
  /** The owner of a copy from before marks had one, until it has passed a verification. */
  static final long UNPROVEN = 0;

  private static final int FORMAT = 2;

  /** Format 1 ends before the owner. */
  private static final Codec<Mark> CODEC = Codec.of(Mark.class).paddedWithZeros(1);

  static byte[] encode(long[] positions, int directorySize, long owner) {
    return CODEC.encode(new Mark(FORMAT, positions, directorySize, owner));
  }

  /**
   * Names one shard of one history of a data center. It names the node too, since a shard refers to
   * its own node's post directory.
   */
  static long ownerOf(long lineage, int node, int shard) {
    return Bytes.mix(Bytes.mix(lineage, node), shard) | 1;
  }

  static Mark of(Store store, Layout layout) {
    byte[] bytes = store.position();
    if (bytes.length == 0) {
      return new Mark(FORMAT, new long[layout.streams()], 0, UNPROVEN);
    }
    NewerFormat.check("a shard", (int) new ByteReader(bytes).getSignedVarLong(), FORMAT);
    return CODEC.decode(bytes);
  }
}
