package feedshift.views;

import feedshift.core.Counters;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a shard's views from a snapshot of either store. */
public record ShardReader(Tables tables, PostDirectory directory) {
  private static final byte[] NO_EVENTS = {};

  public ShardReader(PostDirectory directory) {
    this(new Tables(directory), directory);
  }

  /** Up to {@code limit} entries after a place, in the form of {@link StoreApi.FeedRow}. */
  public long[] feed(
      Snapshot snapshot, FeedKind kind, long subject, @Nullable FeedKey after, int limit) {
    return FeedReader.read(
        directory, snapshot.row(tables.feed(kind), subject), subject, after, limit);
  }

  /** A post's {@link PostState}. */
  public byte[] post(Snapshot snapshot, long author, long id) {
    return stateOf(snapshot.get(tables.posts(), author, id));
  }

  /** The {@link PostState} in a cell of the posts table, if there is one. */
  public static byte[] stateOf(@Nullable ByteReader cell) {
    return cell == null
        ? NO_EVENTS
        : Arrays.copyOfRange(cell.array(), cell.position(), cell.position() + cell.remaining());
  }

  /** Puts a subject's counters into its place in an array of zeros. */
  public void counters(
      Snapshot snapshot, Counters.Subject subject, long key, long post, long[] into, int index) {
    countersOf(snapshot.get(tables.counters(subject), key, post), subject, into, index);
  }

  /** As {@link #counters}, from the subject's cell if there is one. */
  public static void countersOf(
      @Nullable ByteReader cell, Counters.Subject subject, long[] into, int index) {
    if (cell != null) {
      CounterCell.read(cell, into, index * subject.slots());
    }
  }
}
