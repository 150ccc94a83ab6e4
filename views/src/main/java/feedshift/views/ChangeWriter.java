package feedshift.views;

import feedshift.core.Counters;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.Layout;
import feedshift.core.PostState;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;

/**
 * The first half of the derivation, which runs on a log node: it sorts events' effects by shard.
 * {@link ShardChanges} and {@link Header} read what it writes.
 */
public final class ChangeWriter {
  private static final byte[] NOTHING = {};

  private final ByteWriter headers = new ByteWriter();
  private final Header header = new Header();
  private final ByteWriter[][] sections;
  private final Counters.Sink counters = this::raise;

  public ChangeWriter(int shards) {
    sections = new ByteWriter[ShardChanges.Section.values().length][shards];
    for (ByteWriter[] section : sections) {
      Arrays.setAll(section, _ -> new ByteWriter(0));
    }
  }

  /**
   * Adds an event. Each stream's events come in the order of their offsets.
   *
   * @param counts false for a repeat: all effects but the counters' are idempotent
   */
  public void add(EventView event, int stream, long offset, boolean counts) {
    if (counts) {
      Counters.count(event, counters);
    }
    switch (event.type()) {
      case LIKE, UNLIKE -> {}
      case FOLLOW, UNFOLLOW ->
          section(ShardChanges.Section.FOLLOWS, event.actor())
              .putLong(event.subject())
              .putLong(event.actor())
              .putVarLong(FollowCell.stamp(event.time(), event.type() == EventType.FOLLOW))
              .putLong(event.id());
      case REVIEW, PHOTO, CHECKIN, EDIT, DELETE -> {
        PostState.of(event, section(ShardChanges.Section.POST_STATES, event.actor()));
        if (event.type() != EventType.EDIT) {
          header.set(event, stream, offset).write(headers);
        }
      }
    }
  }

  public ChangeSet finish() {
    byte[][] shards = new byte[sections[0].length][];
    Arrays.setAll(shards, this::slice);
    return new ChangeSet(headers.toArray(), shards);
  }

  /** A shard's sections, each with its length in front. */
  private byte[] slice(int shard) {
    int size = 0;
    for (ByteWriter[] section : sections) {
      size += section[shard].size();
    }
    if (size == 0) {
      return NOTHING;
    }
    byte[] slice = new byte[size + sections.length * Integer.BYTES];
    int at = 0;
    for (ByteWriter[] section : sections) {
      ByteWriter bytes = section[shard];
      Bytes.setInt(slice, at, bytes.size());
      System.arraycopy(bytes.array(), 0, slice, at + Integer.BYTES, bytes.size());
      at += Integer.BYTES + bytes.size();
    }
    return slice;
  }

  private void raise(Counters.Subject subject, long key, long post, int slot) {
    ByteWriter out =
        section(ShardChanges.Section.counting(subject), key).putLong(key).putByte(slot);
    if (subject == Counters.Subject.POST) {
      out.putLong(post);
    }
  }

  private ByteWriter section(ShardChanges.Section section, long subject) {
    ByteWriter[] shards = sections[section.ordinal()];
    return shards[Layout.bucket(subject, shards.length)];
  }
}
