package feedshift.core.feed;

import feedshift.runtime.Bytes;

/**
 * Entries in a row of a feed or a list, all of which a gateway has found to be of users whom its
 * viewer must not see. A store leaves them out if it still has just those from {@code first} on.
 *
 * @param salt a secret of the gateway, so that nobody can choose other entries with the same sum
 * @param sum of the entries' hashes
 */
public record BlockedRun(FeedKey first, int count, long salt, long sum) {
  /** About what one takes in memory. */
  public static final int BYTES = 80;

  public static long hash(long salt, long time, long id, long author) {
    return Bytes.mix(Bytes.mix(salt ^ time, id) + author);
  }
}
