package feedshift.log.archive;

import feedshift.runtime.archive.Notice;
import org.jspecify.annotations.Nullable;

/**
 * The object in the archive that says which data folder owns a node's objects. See
 * docs/formats/archive.md.
 *
 * @param holder a hash of the node's host and of its data folder's identity
 * @param stamp rises with each renewal
 * @param location a hash of the archive's location
 * @param identity a hash of the archive's identity
 * @param founding when the first node of its cluster made a claim with no witness, in Unix
 *     milliseconds
 */
record Claim(long holder, long stamp, long location, long identity, long founding) {
  /** The claim that a notice holds, if any. One that was copied to another archive is none. */
  @Nullable Claim rivalIn(Notice notice) {
    Claim held = readFrom(notice);
    return held != null && (held.location == location || held.identity == identity) ? held : null;
  }

  /** The claim that a notice holds, whichever archive it was made in. */
  static @Nullable Claim readFrom(Notice notice) {
    long[] held = notice.read(5);
    return held == null ? null : new Claim(held[0], held[1], held[2], held[3], held[4]);
  }

  void putIn(Notice notice) {
    notice.put(holder, stamp, location, identity, founding);
  }

  Claim at(long newStamp, long newFounding) {
    return new Claim(holder, newStamp, location, identity, newFounding);
  }
}
