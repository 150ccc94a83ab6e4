package feedshift.views;

import feedshift.core.Counters;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.Layout;
import feedshift.core.PostState;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first half of the derivation, which runs on a log node: it sorts events' effects by shard.
 * {@link ShardChanges} and {@link Header} read what it writes.
 */
public final class ChangeWriter {
  private static final byte[] NOTHING = {};
  private static final Counters.Subject[] SUBJECTS = Counters.Subject.values();

  private final ByteWriter headers = new ByteWriter();
  private Header lastHeader = new Header();
  private final @Nullable Slice[] slices;
  private final Counters.Sink counters =
      (subject, key, post, slot) -> sliceOf(key).counters[subject.ordinal()].raise(key, post, slot);

  public ChangeWriter(int shards) {
    slices = new Slice[shards];
  }

  /**
   * Adds an event. Each stream's events come in the order of their offsets.
   *
   * @param counts false for a repeat: all effects but the counters' are idempotent
   */
  public void add(EventView event, int stream, long offset, boolean counts) {
    EventType type = event.type();
    if (type == EventType.FOLLOW || type == EventType.UNFOLLOW) {
      Slice slice = sliceOf(event.actor());
      slice.lastFollow.write(event, counts, slice.follows);
      if (counts) {
        Counters.countForOthers(event, counters);
      }
      return;
    }
    if (counts) {
      Counters.count(event, counters);
    }
    if (type != EventType.LIKE && type != EventType.UNLIKE) {
      PostState.of(event, sliceOf(event.actor()).postStates);
    }
    if (type.isPost() || type == EventType.DELETE) {
      Header header = new Header().set(event, stream, offset);
      header.write(lastHeader, headers);
      lastHeader = header;
    }
  }

  public ChangeSet finish() {
    byte[][] shards = new byte[slices.length][];
    ByteWriter scratch = new ByteWriter();
    for (int shard = 0; shard < shards.length; shard++) {
      Slice slice = slices[shard];
      shards[shard] = slice == null ? NOTHING : slice.toArray(scratch.clear());
    }
    return new ChangeSet(headers.toArray(), shards);
  }

  private Slice sliceOf(long subject) {
    int shard = Layout.bucket(subject, slices.length);
    Slice slice = slices[shard];
    if (slice == null) {
      slice = new Slice();
      slices[shard] = slice;
    }
    return slice;
  }

  /** One shard's changes. */
  private static final class Slice {
    final ByteWriter follows = new ByteWriter(0);
    final FollowChange lastFollow = new FollowChange();
    final ByteWriter postStates = new ByteWriter(0);
    final CounterChanges[] counters = new CounterChanges[SUBJECTS.length];

    Slice() {
      Arrays.setAll(counters, subject -> new CounterChanges(SUBJECTS[subject]));
    }

    /** The {@link ShardChanges.Section}s, each with its length in front. */
    byte[] toArray(ByteWriter out) {
      out.putInt(follows.size()).put(follows.array(), 0, follows.size());
      out.putInt(postStates.size()).put(postStates.array(), 0, postStates.size());
      for (CounterChanges section : counters) {
        int start = out.putInt(0).size();
        section.write(out);
        Bytes.setInt(out.array(), start - Integer.BYTES, out.size() - start);
      }
      return out.toArray();
    }
  }
}
