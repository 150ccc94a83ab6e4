package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.engine.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hide or unhide that decides at any place in the log. A post may have any number of
 * those, and the directory's work grows with the square of its siblings. So only the first few are
 * stored among them, and a full list tells a reader to look the deciding ones up here.
 */
final class Takedowns {
  /** A post that was taken down, restored and taken down again still needs no look-up. */
  static final int MOST_AMONG_SIBLINGS = 4;

  /** A row of up to so many is read whole, which is cheaper than a seek for each place. */
  private static final int SHORT_ROW = 8;

  private static final int STREAM_SHIFT = 61;
  private static final long LAST_OFFSET = (1L << STREAM_SHIFT) - 1;

  private Takedowns() {}

  /** A stream's records lie together in their post's row, with the last one first. */
  static long column(Dc stream, long offset) {
    return (long) stream.ordinal() << STREAM_SHIFT | (LAST_OFFSET - offset);
  }

  /** The first takedown among some siblings, or null. */
  static @Nullable PostRecord firstIn(List<PostRecord> siblings) {
    for (PostRecord record : siblings) {
      if (record.isTakedown()) {
        return record;
      }
    }
    return null;
  }

  static int countIn(List<PostRecord> siblings) {
    int count = 0;
    for (PostRecord record : siblings) {
      count += record.isTakedown() ? 1 : 0;
    }
    return count;
  }

  /** The siblings, and among others each stream's deciding takedown at these places. */
  static List<PostRecord> withDeciders(
      Snapshot snapshot, List<PostRecord> siblings, Place... places) {
    PostRecord any = firstIn(siblings);
    if (any == null) {
      return siblings;
    }
    List<PostRecord> all = new ArrayList<>(siblings);
    RowWalk walk =
        new RowWalk(snapshot, DirectoryTables.TAKEDOWNS, PostRow.of(any.subject(), any.id()), 0);
    for (int read = 0; read < SHORT_ROW && walk.next(); read++) {
      if (isOfSamePost(walk.records.getFirst(), any)) {
        all.add(walk.records.getFirst());
      }
    }
    for (Place place : walk.hasNext() ? places : new Place[0]) {
      for (Dc stream : Dc.values()) {
        PostRecord deciding = lastBefore(snapshot, any, stream, place.position(stream));
        if (deciding != null) {
          all.add(deciding);
        }
      }
    }
    return PostRecord.unite(all);
  }

  /**
   * Takes any takedown of the post. One is stored only if it beats the earlier ones of its stream,
   * so the last decides.
   */
  static @Nullable PostRecord lastBefore(
      Snapshot snapshot, PostRecord any, Dc stream, long position) {
    if (position == 0) {
      return null;
    }
    long row = PostRow.of(any.subject(), any.id());
    RowWalk walk =
        new RowWalk(snapshot, DirectoryTables.TAKEDOWNS, row, column(stream, position - 1));
    while (walk.next() && walk.records.getFirst().stream() == stream) {
      PostRecord found = walk.records.getFirst();
      if (isOfSamePost(found, any)) {
        return found;
      }
    }
    return null;
  }

  /** Two posts may share a row by chance. */
  private static boolean isOfSamePost(PostRecord one, PostRecord other) {
    return one.id() == other.id() && one.subject() == other.subject();
  }
}
