package feedshift.views.feeds;

import static feedshift.views.feeds.FeedTables.FOLLOWS;

import feedshift.core.event.FollowState;
import feedshift.core.event.Restrictions;
import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.Outlines;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A shard's follows, for a few authors at a time. A row store's cache has only their {@link
 * Outlines}: whether each pair follows, and since when to within four seconds. That settles a pair
 * unless two of its events are as close in time, and only then is its cell read.
 */
public final class StoredFollows {
  /** Takes an author's stored pairs, in the order of their followers. */
  interface Visitor {
    /** The stamp of the event that the pair is about to meet, or {@link #NO_EVENT}. */
    long stampToMeet(long follower);

    /** Takes a pair that meets no event, and delivers. */
    void keep(long follower);

    /** Takes a cell that compares with that event as the pair's own cell does. */
    void meet(long follower, ByteReader cell);
  }

  static final long NO_EVENT = -1;

  /** A stamp's lowest bit is its kind, and the next twelve are milliseconds. */
  private static final int DROPPED_BITS = 13;

  private final Snapshot snapshot;
  private final @Nullable Outlines outlines;
  private final ByteWriter standIn = new ByteWriter();
  private final ByteReader cell = new ByteReader();
  private long[] authors = {};

  private long author;

  /** The next entry of that author's outline, or -1 if it has none. */
  private int entry;

  StoredFollows(Snapshot snapshot) {
    this.snapshot = snapshot;
    outlines = snapshot.outlines(FOLLOWS, StoredFollows::gistOf);
  }

  /**
   * A cell's coarse time, over a bit that is 0 if it delivers. A cell with {@link Restrictions} has
   * the last time, so any event that meets it reads it whole.
   */
  public static int gistOf(ByteReader cell) {
    long stamp = cell.getLongVarLong();
    if (cell.remaining() > Long.BYTES) {
      cell.skip(Long.BYTES);
      stamp =
          FollowState.stamp(
              FeedKey.END_OF_TIME,
              FollowState.follows(stamp) && !new Restrictions().read(cell).isAnyOn());
    }
    return (int) (coarseTime(stamp) << 1 | (stamp & 1));
  }

  private static long coarseTime(long stamp) {
    return Math.min(stamp >>> DROPPED_BITS, Integer.MAX_VALUE);
  }

  /** Finds the rows of up to a batch of authors, which are then opened by number. */
  void find(long[] batch, int count) {
    authors = batch;
    if (outlines == null) {
      snapshot.expect(FOLLOWS, batch, count);
    } else {
      outlines.find(batch, count);
    }
  }

  /** Moves to an author, for one {@link #forEach} or for calls of {@link #get}. */
  void open(int number) {
    author = authors[number];
    entry = outlines != null && outlines.read(number) ? 0 : -1;
  }

  /** False if the author is known to have no more pairs than this. */
  boolean mayExceed(int pairs) {
    return outlines == null || entry < 0 || outlines.size() > pairs;
  }

  void forEach(Visitor visitor) {
    if (outlines == null || entry < 0) {
      snapshot.scanRow(FOLLOWS, author, cellsTo(visitor));
      return;
    }
    while (entry < outlines.size()) {
      long follower = outlines.column(entry);
      long stored = takeStamp(outlines);
      long met = visitor.stampToMeet(follower);
      if (met != NO_EVENT) {
        visitor.meet(follower, cellOf(follower, stored, met));
      } else if (stored == NO_EVENT
          ? Restrictions.delivers(wholeCell(follower))
          : FollowState.follows(stored)) {
        visitor.keep(follower);
      }
    }
  }

  private CellSink cellsTo(Visitor visitor) {
    return (_, follower, value, offset, length) -> {
      if (visitor.stampToMeet(follower) != NO_EVENT) {
        visitor.meet(follower, cell.wrap(value, offset, length));
      } else if (Restrictions.delivers(cell.wrap(value, offset, length))) {
        visitor.keep(follower);
      }
    };
  }

  /**
   * Null for a pair with no events, and otherwise a cell as {@link Visitor#meet} takes it.
   * Followers are asked for in rising order.
   */
  @Nullable ByteReader get(long follower, long stampToMeet) {
    if (outlines == null || entry < 0) {
      return snapshot.get(FOLLOWS, author, follower);
    }
    while (entry < outlines.size() && outlines.column(entry) < follower) {
      entry++;
    }
    return entry < outlines.size() && outlines.column(entry) == follower
        ? cellOf(follower, takeStamp(outlines), stampToMeet)
        : null;
  }

  /**
   * Passes one follower's entries. Gives the deciding one's stamp with its time rounded down, or
   * {@link #NO_EVENT} if a follow and an unfollow are too close to tell.
   */
  private long takeStamp(Outlines outline) {
    long follower = outline.column(entry);
    long latest = Integer.toUnsignedLong(outline.gist(entry++));
    boolean isTied = false;
    for (; entry < outline.size() && outline.column(entry) == follower; entry++) {
      long gist = Integer.toUnsignedLong(outline.gist(entry));
      if (gist >>> 1 > latest >>> 1) {
        latest = gist;
        isTied = false;
      } else {
        isTied |= (gist ^ latest) == 1;
      }
    }
    return isTied ? NO_EVENT : latest >>> 1 << DROPPED_BITS | (latest & 1);
  }

  private ByteReader cellOf(long follower, long stored, long stampToMeet) {
    if (stored == NO_EVENT || coarseTime(stampToMeet) <= coarseTime(stored)) {
      return wholeCell(follower);
    }
    // The event wins, so only the stored cell's kind matters.
    FollowState.write(stored, 0, standIn.clear());
    return cell.wrap(standIn.array(), 0, standIn.size());
  }

  private ByteReader wholeCell(long follower) {
    return Objects.requireNonNull(snapshot.get(FOLLOWS, author, follower));
  }
}
