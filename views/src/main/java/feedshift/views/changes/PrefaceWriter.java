package feedshift.views.changes;

import feedshift.core.config.Sharding;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Collects what comes before a slice's sections: the range's number of hides, for every shard with
 * feeds, and then the shard's {@link CommentChange}s. A range with neither has no prefaces, so
 * older releases can read it.
 */
final class PrefaceWriter {
  private final Sharding sharding;
  private final Int2ObjectMap<ByteWriter> comments = new Int2ObjectOpenHashMap<>(0);
  private long hides;

  PrefaceWriter(Sharding sharding) {
    this.sharding = sharding;
  }

  void add(CommentChange change) {
    change.write(
        comments.computeIfAbsent(sharding.contentOf(change.postAuthor()), _ -> new ByteWriter()));
  }

  void countHide() {
    hides++;
  }

  /** Lengthens each shard's slice that these events concern. The slices are otherwise complete. */
  void prependTo(byte[][] slices) {
    for (int shard = 0; shard < slices.length && (hides > 0 || !comments.isEmpty()); shard++) {
      ByteWriter own = comments.get(shard);
      long counted = sharding.holdsFeeds(shard) ? hides : 0;
      if (own != null || counted > 0) {
        ByteWriter preface = new ByteWriter().putVarLong(counted);
        if (own != null) {
          preface.put(own.array(), 0, own.size());
        }
        slices[shard] = Slice.withPreface(preface, slices[shard]);
      }
    }
  }
}
