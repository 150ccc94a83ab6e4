package feedshift.log.identity;

import feedshift.core.event.Event;
import feedshift.core.event.EventView;
import feedshift.core.event.ImpliedDelete;
import it.unimi.dsi.fastutil.longs.LongArraySet;

/**
 * The saved events that share one event's identity. Reused from event to event. An {@link
 * ImpliedDelete} only borrows its identity, so it conflicts with nothing.
 */
public final class IdentityMatches {
  /** Stands in for the mirrored offset of an event that the home stream holds. */
  public static final long AT_HOME = -1;

  private final LongArraySet otherContents = new LongArraySet(Event.MOST_CONTENTS);
  private long actor;
  private long id;
  private boolean isImplied;
  private long contentHash;
  private boolean known;
  private boolean atHome;
  private long mirroredOffset;

  /** An event's time, and in the lowest bit whether it is a post or a comment. */
  public static long stampOf(EventView event) {
    return event.time() << 1 | (event.type().isPostOrComment() ? 1 : 0);
  }

  static long timeOf(long stamp) {
    return stamp >>> 1;
  }

  static boolean isPost(long stamp) {
    return (stamp & 1) != 0;
  }

  public void reset(EventView event) {
    actor = event.actor();
    id = event.id();
    isImplied = ImpliedDelete.is(event);
    contentHash = event.contentHash();
    known = false;
    atHome = false;
    mirroredOffset = -1;
    otherContents.clear();
  }

  /** Notes a saved event with this identity, at a mirrored offset or {@link #AT_HOME}. */
  void add(long hash, long where) {
    if (hash != contentHash && (isImplied || hash == ImpliedDelete.contentHash(actor, id))) {
      return;
    }
    known = true;
    if (hash == contentHash && where == AT_HOME) {
      atHome = true;
    } else if (hash == contentHash) {
      mirroredOffset = where;
    } else if (otherContents.size() < Event.MOST_CONTENTS) {
      otherContents.add(hash);
    }
  }

  public long contentHash() {
    return contentHash;
  }

  /** Whether the identity is saved, with any content. */
  public boolean isKnown() {
    return known;
  }

  /**
   * Whether this content is new, and has room. An identity can have more than two: each side may
   * accept one while the other restores more, and a refill carries over what a lost side had
   * accepted.
   */
  public boolean canBeRestored() {
    return !atHome && !isMirrored() && otherContents.size() < Event.MOST_CONTENTS;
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
