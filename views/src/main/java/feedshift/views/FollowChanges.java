package feedshift.views;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.BitSet;

/**
 * A shard's follows and unfollows in a range: for each pair the deciding one, sorted by followee.
 */
final class FollowChanges {
  private static final int FOLLOWEE = 0;
  private static final int FOLLOWER = 1;
  private static final int STAMP = 2;
  private static final int ID = 3;

  private final Records pairs;

  /** The pairs that followed at the range's start. */
  private final BitSet followedBefore = new BitSet();

  FollowChanges(ShardChanges changes) {
    pairs = new Records(4, changes.bytes(ShardChanges.Section.FOLLOWS) / FollowChange.LEAST_BYTES);
    changes.forEach(
        ShardChanges.Section.FOLLOWS,
        (_, in) -> {
          for (FollowChange change = new FollowChange(); change.next(in); ) {
            int pair = pairs.add(change.followee, change.follower);
            pairs.set(pair, STAMP, change.stamp);
            pairs.set(pair, ID, change.id);
          }
        });
    pairs.sort(2, changes.pacer());
    int kept = 0;
    for (int pair = 0; pair < pairs.size(); pair++) {
      if (kept == 0
          || followee(pair) != followee(kept - 1)
          || follower(pair) != follower(kept - 1)) {
        pairs.copy(pair, kept++);
      } else {
        offer(kept - 1, pairs.get(pair, STAMP), pairs.get(pair, ID));
      }
    }
    pairs.truncate(kept);
  }

  int size() {
    return pairs.size();
  }

  long followee(int pair) {
    return pairs.get(pair, FOLLOWEE);
  }

  long follower(int pair) {
    return pairs.get(pair, FOLLOWER);
  }

  int firstOf(long followee, int hint) {
    return pairs.firstAtLeast(followee, hint);
  }

  /** Takes in the cell that the store holds for a pair, which may still decide. */
  void meet(int pair, ByteReader cell) {
    long stamp = cell.getVarLong();
    followedBefore.set(pair, FollowCell.follows(stamp));
    offer(pair, stamp, cell.getLong());
  }

  boolean followedBefore(int pair) {
    return followedBefore.get(pair);
  }

  boolean followsAfter(int pair) {
    return FollowCell.follows(pairs.get(pair, STAMP));
  }

  void write(CellSink out) {
    ByteWriter cell = new ByteWriter();
    for (int pair = 0; pair < pairs.size(); pair++) {
      FollowCell.write(pairs.get(pair, STAMP), pairs.get(pair, ID), cell.clear());
      out.add(followee(pair), follower(pair), cell.array(), 0, cell.size());
    }
  }

  private void offer(int pair, long stamp, long id) {
    if (FollowCell.beats(stamp, id, pairs.get(pair, STAMP), pairs.get(pair, ID))) {
      pairs.set(pair, STAMP, stamp);
      pairs.set(pair, ID, id);
    }
  }
}
