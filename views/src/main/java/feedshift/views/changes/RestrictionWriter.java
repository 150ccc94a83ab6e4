package feedshift.views.changes;

import feedshift.core.config.Sharding;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.event.Restrictions;
import feedshift.core.event.Restrictions.Kind;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;

/** Collects a range's mutes and blocks for the last section of its slices. */
final class RestrictionWriter {
  private final Sharding sharding;
  private final Int2ObjectMap<ByteWriter> byShard = new Int2ObjectOpenHashMap<>(0);
  private final IntSortedSet marks = new IntAVLTreeSet();

  RestrictionWriter(Sharding sharding) {
    this.sharding = sharding;
  }

  void add(EventView event, boolean counts) {
    Kind kind = Restrictions.kindOf(event.type());
    add(event.actor(), event.subject(), kind, event, counts);
    if (kind == Kind.BLOCK) {
      add(event.subject(), event.actor(), Kind.BLOCKED, event, counts);
    }
    if (event.type() == EventType.BLOCK) {
      marks.add(BlockMarks.of(event.actor()));
      marks.add(BlockMarks.of(event.subject()));
    }
  }

  private void add(long reader, long other, Kind kind, EventView event, boolean counts) {
    ByteWriter out = byShard.computeIfAbsent(sharding.feedsOf(reader), _ -> new ByteWriter());
    RestrictionChange.write(
        reader, other, Restrictions.stamp(kind, event), event.id(), counts, out);
  }

  /** Has the marks travel once with the headers, and not in each slice. */
  void moveMarksTo(ByteWriter headers, Header last) {
    marks.forEach(mark -> last.write(Header.Kind.MARK, 0, last.time, mark, 0, headers));
    marks.clear();
  }

  /** Lengthens each shard's slice that these events concern. */
  void appendTo(byte[][] slices) {
    if (byShard.isEmpty()) {
      return;
    }
    ByteWriter toAll = new ByteWriter().putVarLong(marks.size());
    marks.forEach(toAll::putInt);
    for (int shard = 0; shard < slices.length; shard++) {
      ByteWriter own = byShard.get(shard);
      if (own != null || (!marks.isEmpty() && sharding.holdsFeeds(shard))) {
        ByteWriter out = Slice.withAllSections(slices[shard]).put(toAll.array(), 0, toAll.size());
        slices[shard] = (own == null ? out : out.put(own.array(), 0, own.size())).toArray();
      }
    }
  }
}
