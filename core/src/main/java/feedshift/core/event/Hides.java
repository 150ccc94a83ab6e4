package feedshift.core.event;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/**
 * The three switches by which an author's posts are kept out of one reader's home feed. Each is
 * decided as a {@link FollowState} is, with the event that hides in the place of an unfollow. The
 * high bits of a stamp name its switch, and are 0 in the stamp of a follow or an unfollow. So these
 * events travel and sort with the pair's follows, and are stored behind their state.
 */
public final class Hides {
  /** Why a reader does not see an author. The order is part of the stored formats. */
  public enum Kind {
    /** The reader has muted the author. */
    MUTE,
    /** The reader has blocked the author. */
    BLOCK,
    /** The author has blocked the reader. */
    BLOCKED
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_SHIFT = 50;

  /** By kind, the stamp of the deciding event, or 0 if there is none. */
  private final long[] stamps = new long[KINDS.length];

  private final long[] ids = new long[KINDS.length];

  /** The stamp of a follow, mute or block, or of the end of one, for its actor's feed. */
  public static long stampOf(EventView event) {
    return switch (event.type()) {
      case MUTE, UNMUTE -> stamp(Kind.MUTE, event);
      case BLOCK, UNBLOCK -> stamp(Kind.BLOCK, event);
      default -> FollowState.stamp(event.time(), event.type() == EventType.FOLLOW);
    };
  }

  public static long stamp(Kind kind, EventView event) {
    return (kind.ordinal() + 1L) << KIND_SHIFT
        | FollowState.stamp(event.time(), !event.type().hides());
  }

  /** Whether a stamp is that of one of these switches, and not of a follow or an unfollow. */
  public static boolean owns(long stamp) {
    return stamp >>> KIND_SHIFT != 0;
  }

  /** Takes in an event, which may decide its switch. */
  public void offer(long stamp, long id) {
    int kind = (int) (stamp >>> KIND_SHIFT) - 1;
    if (FollowState.beats(stamp, id, stamps[kind], ids[kind])) {
      stamps[kind] = stamp;
      ids[kind] = id;
    }
  }

  /** Takes in the rest of a cell. */
  public Hides read(ByteReader rest) {
    while (rest.hasRemaining()) {
      offer(rest.getVarLong(), rest.getLong());
    }
    return this;
  }

  public void write(ByteWriter out) {
    for (int kind = 0; kind < KINDS.length; kind++) {
      if (stamps[kind] != 0) {
        FollowState.write(stamps[kind], ids[kind], out);
      }
    }
  }

  public boolean isAnyOn() {
    for (Kind kind : KINDS) {
      if (onSince(kind) > 0) {
        return true;
      }
    }
    return false;
  }

  /** The time of the deciding event if the switch is on, and otherwise 0. */
  public long onSince(Kind kind) {
    long stamp = stamps[kind.ordinal()] & ((1L << KIND_SHIFT) - 1);
    return FollowState.follows(stamp) ? 0 : FollowState.time(stamp);
  }

  /** Whether a pair's whole cell says that the reader's feed has the author's posts. */
  public static boolean delivers(ByteReader cell) {
    if (!FollowState.follows(cell.getVarLong())) {
      return false;
    }
    if (cell.remaining() == Long.BYTES) {
      return true;
    }
    cell.skip(Long.BYTES);
    return !new Hides().read(cell).isAnyOn();
  }

  /** Adds up two whole cells of a pair. */
  public static void mergeCells(ByteReader older, ByteReader newer, ByteWriter out) {
    FollowState.merge(older, newer, out);
    if (older.hasRemaining() || newer.hasRemaining()) {
      new Hides().read(older).read(newer).write(out);
    }
  }
}
