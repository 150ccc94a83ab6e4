package feedshift.log;

/** What is known of one event's identity. Reused from event to event. */
final class Sightings {
  /** Stands in for the mirrored offset of an event that the home stream holds. */
  static final long AT_HOME = -1;

  private long contentHash;
  private boolean known;
  private boolean atHome;
  private long mirroredOffset;
  private long firstHash;
  private boolean hasRivals;

  void reset(long contentHash) {
    this.contentHash = contentHash;
    known = false;
    atHome = false;
    mirroredOffset = -1;
  }

  /** Notes a saved event with this identity, at a mirrored offset or {@link #AT_HOME}. */
  void add(long hash, long where) {
    hasRivals = known && (hasRivals || hash != firstHash);
    firstHash = known ? firstHash : hash;
    known = true;
    if (hash == contentHash && where == AT_HOME) {
      atHome = true;
    } else if (hash == contentHash) {
      mirroredOffset = where;
    }
  }

  long contentHash() {
    return contentHash;
  }

  /** Whether the identity is saved, with any content. */
  boolean isKnown() {
    return known;
  }

  /** Whether the identity is saved with just one content, and that is not this one. */
  boolean isSecondContent() {
    return known && !hasRivals && firstHash != contentHash;
  }

  /** Whether the home stream holds this content. */
  boolean isAtHome() {
    return atHome;
  }

  /** Whether the mirrored stream holds this content, at {@link #mirroredOffset}. */
  boolean isMirrored() {
    return mirroredOffset >= 0;
  }

  long mirroredOffset() {
    return mirroredOffset;
  }
}
