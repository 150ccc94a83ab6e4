package feedshift.views.changes;

import feedshift.core.config.Dc;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.directory.PostRecord;
import feedshift.views.directory.Remains;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Closures} that a log node has found for a range, on their way to another node. */
final class PackedClosures implements Closures {
  /** The closed authors of the range's events, each with what a close in the range deletes. */
  private final Long2ObjectMap<@Nullable Remains> byAuthor = new Long2ObjectAVLTreeMap<>();

  void add(long author, @Nullable Remains remains) {
    if (remains != null || !byAuthor.containsKey(author)) {
      byAuthor.put(author, remains);
    }
  }

  boolean isEmpty() {
    return byAuthor.isEmpty();
  }

  @Override
  public boolean isClosed(long author) {
    return byAuthor.containsKey(author);
  }

  @Override
  public @Nullable Remains take(long author, Dc stream, long offset) {
    return byAuthor.put(author, null);
  }

  /** Only the optional views need the hidden posts, and a log node derives those itself. */
  void write(ByteWriter out) {
    for (Long2ObjectMap.Entry<@Nullable Remains> closed : byAuthor.long2ObjectEntrySet()) {
      Remains remains = closed.getValue();
      out.putLong(closed.getLongKey()).putVarLong(remains == null ? 0 : remains.ids().size() + 1);
      if (remains != null) {
        remains.ids().forEach(out::putLong);
        out.putSized(PostRecord.write(remains.shown(), new ByteWriter()).toArray());
      }
    }
  }

  /** Reads to the end. */
  static PackedClosures read(ByteReader in) {
    PackedClosures closures = new PackedClosures();
    while (in.hasRemaining()) {
      long author = in.getLong();
      long ids = in.getVarLong() - 1;
      closures.add(author, ids < 0 ? null : readRemains(ids, in));
    }
    return closures;
  }

  private static Remains readRemains(long count, ByteReader in) {
    LongList ids = new LongArrayList();
    while (ids.size() < count) {
      ids.add(in.getLong());
    }
    return new Remains(
        ids, PostRecord.readInto(new ArrayList<>(), new ByteReader(in.getSized())), List.of());
  }
}
