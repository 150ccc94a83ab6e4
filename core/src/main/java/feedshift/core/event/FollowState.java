package feedshift.core.event;

import feedshift.core.feed.FeedKey;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/**
 * The deciding event of a follower and a followee: its stamp, then its id. The highest (time, id)
 * wins, and an unfollow beats a follow that the other data center accepted under the same identity.
 */
public final class FollowState {
  /** The stamp of a pair that has no events: an unfollow before all time. */
  public static final long NEVER = 1;

  /** The stamp of a pair with a closed account: an unfollow after all time. */
  public static final long CLOSED = stamp(FeedKey.END_OF_TIME, false);

  private FollowState() {}

  public static long stamp(long time, boolean follows) {
    return 2 * time + (follows ? 0 : 1);
  }

  public static long time(long stamp) {
    return stamp >>> 1;
  }

  public static boolean follows(long stamp) {
    return (stamp & 1) == 0;
  }

  public static boolean beats(long stamp, long id, long otherStamp, long otherId) {
    if (stamp >>> 1 != otherStamp >>> 1 || id == otherId) {
      return stamp > otherStamp;
    }
    return id > otherId;
  }

  public static ByteWriter write(long stamp, long id, ByteWriter out) {
    return out.putLongVarLong(stamp).putLong(id);
  }

  public static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    long olderStamp = older.getVarLong();
    long olderId = older.getLong();
    long stamp = newer.getVarLong();
    long id = newer.getLong();
    boolean replaces = beats(stamp, id, olderStamp, olderId);
    write(replaces ? stamp : olderStamp, replaces ? id : olderId, out);
  }
}
