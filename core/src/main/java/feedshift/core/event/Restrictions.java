package feedshift.core.event;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The three switches that keep another user's posts from one reader. Each is decided as a {@link
 * FollowState} is, with the event that turns it on in the place of an unfollow, so that one wins
 * between rivals. The high bits of a stamp name its switch, and are 0 in the stamp of a follow. So
 * these events sort with the pair's follows, and are stored behind their state.
 */
public final class Restrictions {
  /** Why a reader does not see another user. The order is part of the stored formats. */
  public enum Kind {
    /** The reader has muted the other. */
    MUTE,
    /** The reader has blocked the other. */
    BLOCK,
    /** The other has blocked the reader. */
    BLOCKED
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int KIND_SHIFT = 50;

  /** By kind, the stamp of the deciding event, or 0 if there is none. */
  private final long[] stamps = new long[KINDS.length];

  private final long[] ids = new long[KINDS.length];

  /** The switch that an event sets for its own actor. */
  public static Kind kindOf(EventType type) {
    return type == EventType.MUTE || type == EventType.UNMUTE ? Kind.MUTE : Kind.BLOCK;
  }

  public static Kind kindOf(long stamp) {
    return KINDS[(int) (stamp >>> KIND_SHIFT) - 1];
  }

  public static long stamp(Kind kind, EventView event) {
    boolean isOff = event.type() == EventType.UNMUTE || event.type() == EventType.UNBLOCK;
    return (kind.ordinal() + 1L) << KIND_SHIFT | FollowState.stamp(event.time(), isOff);
  }

  /** Whether a stamp is that of one of these switches, and not of a follow or an unfollow. */
  public static boolean owns(long stamp) {
    return stamp >>> KIND_SHIFT != 0;
  }

  public static boolean turnsOn(long stamp) {
    return !FollowState.follows(stamp);
  }

  /** Takes in an event, which may decide its switch. */
  public void offer(long stamp, long id) {
    int kind = kindOf(stamp).ordinal();
    if (FollowState.beats(stamp, id, stamps[kind], ids[kind])) {
      stamps[kind] = stamp;
      ids[kind] = id;
    }
  }

  /** Takes in the rest of a cell, if there is one. */
  public Restrictions read(@Nullable ByteReader rest) {
    while (rest != null && rest.hasRemaining()) {
      offer(rest.getVarLong(), rest.getLong());
    }
    return this;
  }

  public ByteWriter write(ByteWriter out) {
    for (int kind = 0; kind < KINDS.length; kind++) {
      if (stamps[kind] != 0) {
        FollowState.write(stamps[kind], ids[kind], out);
      }
    }
    return out;
  }

  public boolean isAnyOn() {
    return onSince(Kind.MUTE) > 0 || isBlocked();
  }

  /** Whether either of the two has blocked the other. */
  public boolean isBlocked() {
    return onSince(Kind.BLOCK) > 0 || onSince(Kind.BLOCKED) > 0;
  }

  /** The time of the deciding event if the switch is on, and otherwise 0. */
  public long onSince(Kind kind) {
    long stamp = stamps[kind.ordinal()] & ((1L << KIND_SHIFT) - 1);
    return turnsOn(stamp) ? FollowState.time(stamp) : 0;
  }

  /** Whether a pair's whole cell of follows says that the reader's feed has the other's posts. */
  public static boolean delivers(ByteReader cell) {
    if (!FollowState.follows(cell.getVarLong())) {
      return false;
    }
    cell.skip(Long.BYTES);
    return !cell.hasRemaining() || !new Restrictions().read(cell).isAnyOn();
  }

  /** Adds up two cells that hold only restrictions. */
  public static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    new Restrictions().read(older).read(newer).write(out);
  }

  /** Adds up two cells that hold a {@link FollowState}, and then any restrictions. */
  public static void mergeWithFollows(ByteReader older, ByteReader newer, ByteWriter out) {
    FollowState.merge(older, newer, out);
    if (older.hasRemaining() || newer.hasRemaining()) {
      merge(older, newer, out);
    }
  }
}
