package feedshift.log.identity;

import feedshift.core.EventView;

/** The saved events that share one event's identity. Reused from event to event. */
public final class Sightings {
  /** Stands in for the mirrored offset of an event that the home stream holds. */
  public static final long AT_HOME = -1;

  private long contentHash;
  private long stamp;
  private boolean known;
  private boolean atHome;
  private long mirroredOffset;
  private int rivals;
  private long firstRivalHash;

  /** An event's time, and in the lowest bit whether it is a post. */
  public static long stampOf(EventView event) {
    return event.time() << 1 | (event.type().isPost() ? 1 : 0);
  }

  static long timeOf(long stamp) {
    return stamp >>> 1;
  }

  static boolean isPost(long stamp) {
    return (stamp & 1) != 0;
  }

  public void reset(EventView event) {
    contentHash = event.contentHash();
    stamp = stampOf(event);
    known = false;
    atHome = false;
    mirroredOffset = -1;
    rivals = 0;
  }

  /** Notes a saved event with this identity, at a mirrored offset or {@link #AT_HOME}. */
  void add(long hash, long where, long savedStamp) {
    known = true;
    if (hash == contentHash && where == AT_HOME) {
      atHome = true;
    } else if (hash == contentHash) {
      mirroredOffset = where;
    } else if (isRival(savedStamp) && (rivals == 0 || hash != firstRivalHash)) {
      firstRivalHash = rivals++ == 0 ? hash : firstRivalHash;
    }
  }

  /** Whether one data center could never have accepted both that event and this one. */
  private boolean isRival(long savedStamp) {
    return timeOf(savedStamp) == timeOf(stamp) || (isPost(savedStamp) && isPost(stamp));
  }

  public long contentHash() {
    return contentHash;
  }

  /** Whether the identity is saved, with any content. */
  public boolean isKnown() {
    return known;
  }

  /**
   * Whether this content is new, and could have been saved beside the others. Each data center
   * accepts one post for an identity and one content for each of its times, so there are never
   * three rivals.
   */
  public boolean canBeRestored() {
    return !atHome && !isMirrored() && rivals < 2;
  }

  /** Whether the home stream holds this content. */
  public boolean isAtHome() {
    return atHome;
  }

  /** Whether the mirrored stream holds this content, at {@link #mirroredOffset}. */
  public boolean isMirrored() {
    return mirroredOffset >= 0;
  }

  public long mirroredOffset() {
    return mirroredOffset;
  }
}
