package feedshift.views.posts;

import feedshift.core.EventView;
import feedshift.core.PostState;
import feedshift.engine.CellSink;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.changes.Slice;
import feedshift.views.sort.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects a shard's post, edit and delete events, and writes one cell for each post. */
public final class PostBodies {
  /** A {@link PostState} at (author, id). */
  public static final Table TABLE =
      new Table(6, "posts", false, (Table.CellMerger) PostState::merge);

  private static final int WHERE = 2;

  /** An event's record, with room to grow and to be sorted. */
  private static final int RECORD_BYTES = 60;

  private final List<byte[]> sections = new ArrayList<>();

  /** An author, a post's id, and the number of the event's section with its place in that. */
  private final Records events = new Records(3, 0);

  private long bytes;

  public void add(Slice slice) {
    ByteReader in = slice.read(Slice.Section.POST_STATES);
    if (!in.hasRemaining()) {
      return;
    }
    byte[] section = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
    EventView event = new EventView();
    for (in.wrap(section, 0, section.length); in.hasRemaining(); bytes += RECORD_BYTES) {
      long where = (long) sections.size() << Integer.SIZE | in.position();
      event.wrapNext(in);
      events.set(events.add(event.actor(), PostState.postId(event)), WHERE, where);
    }
    sections.add(section);
    bytes += section.length;
  }

  /** The memory that the collected events take. */
  public long bytes() {
    return bytes;
  }

  /** Writes what has been collected, and starts anew. */
  public void write(CellSink out, Pacer pacer) {
    events.sort(2, pacer);
    ByteWriter state = new ByteWriter();
    ByteReader in = new ByteReader();
    for (int i = 0; i < events.size(); i++) {
      byte[] section = sections.get((int) (events.get(i, WHERE) >>> Integer.SIZE));
      int start = (int) events.get(i, WHERE);
      in.wrap(section, start, section.length - start).skip(in.getSize());
      if (state.size() == 0) {
        state.put(section, start, in.position() - start);
      } else {
        PostState.merge(
            new ByteReader(state.toArray()),
            in.wrap(section, start, in.position() - start),
            state.clear());
      }
      if (i + 1 == events.size()
          || events.get(i + 1, 0) != events.get(i, 0)
          || events.get(i + 1, 1) != events.get(i, 1)) {
        out.add(events.get(i, 0), events.get(i, 1), state.array(), 0, state.size());
        state.clear();
      }
    }
    events.truncate(0);
    sections.clear();
    bytes = 0;
  }
}
