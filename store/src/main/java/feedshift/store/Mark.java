package feedshift.store;

import feedshift.core.Layout;
import feedshift.engine.Store;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Codec;
import feedshift.runtime.NewerFormat;

/**
 * What a store saves with its data, so that the two can never disagree.
 *
 * @param format the version of the tables' cells
 * @param positions how much of each stream the data holds
 * @param directorySize how much of the post directory the data may refer to
 */
record Mark(int format, long[] positions, int directorySize) {
  private static final int FORMAT = 1;
  private static final Codec<Mark> CODEC = Codec.of(Mark.class);

  static byte[] encode(long[] positions, int directorySize) {
    return CODEC.encode(new Mark(FORMAT, positions, directorySize));
  }

  static Mark of(Store store, Layout layout) {
    byte[] bytes = store.position();
    if (bytes.length == 0) {
      return new Mark(FORMAT, new long[layout.streams()], 0);
    }
    NewerFormat.check("a shard", (int) new ByteReader(bytes).getSignedVarLong(), FORMAT);
    return CODEC.decode(bytes);
  }
}
