package feedshift.views.changes;

import feedshift.core.config.Sharding;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Collects what comes before a slice's sections: the range's number of hides, for every shard with
 * feeds, the accounts that it closes, for every shard, and then the shard's {@link CommentChange}s.
 * A range with none of those has no prefaces, so older releases can read it.
 */
final class PrefaceWriter {
  private final Sharding sharding;
  private final Int2ObjectMap<ByteWriter> comments = new Int2ObjectOpenHashMap<>(0);
  private final LongList closed = new LongArrayList(0);
  private long hides;

  PrefaceWriter(Sharding sharding) {
    this.sharding = sharding;
  }

  void add(CommentChange change) {
    change.write(
        comments.computeIfAbsent(sharding.contentOf(change.postAuthor()), _ -> new ByteWriter()));
  }

  void addClosed(long user) {
    closed.add(user);
  }

  void countHide() {
    hides++;
  }

  /** Lengthens each shard's slice that these events concern. The slices are otherwise complete. */
  void prependTo(byte[][] slices) {
    if (hides == 0 && comments.isEmpty() && closed.isEmpty()) {
      return;
    }
    for (int shard = 0; shard < slices.length; shard++) {
      ByteWriter own = comments.get(shard);
      long counted = sharding.holdsFeeds(shard) ? hides : 0;
      if (own != null || counted > 0 || !closed.isEmpty()) {
        ByteWriter preface = new ByteWriter().putVarLong(counted).putVarLong(closed.size());
        closed.forEach(preface::putLong);
        if (own != null) {
          preface.put(own.array(), 0, own.size());
        }
        slices[shard] = Slice.withPreface(preface, slices[shard]);
      }
    }
  }
}
