package feedshift.log.partition;

import feedshift.core.api.LogApi.AppendKey;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.NewerFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A view of one Raft entry: consecutive events of one stream. See docs/formats/log-entries.md. */
public final class LogEntry {
  /**
   * The verdict on an event that is the first of its content here. A twin's is its original's
   * offset.
   */
  public static final long FIRST = -1;

  /** The verdict on a mirrored event whose content was already here. */
  public static final long REPEAT = -2;

  private static final int VERSION = 3;

  /** An entry that has no keys is still written in this version, which earlier releases read. */
  private static final int VERSION_WITHOUT_KEYS = 2;

  private static final int VERDICT_BYTES = Integer.BYTES + Long.BYTES;
  private static final Dc[] STREAMS = Dc.values();

  /** Receives events. The view is good until it returns. */
  @FunctionalInterface
  public interface Visitor {
    void visit(EventView event, Dc stream, long offset, long verdict);
  }

  /** Is offered each event's bytes first, so that only those which it leaves need a view. */
  @FunctionalInterface
  public interface Shortcut {
    Shortcut NONE = (_, _, _, _, _, _) -> false;

    boolean takes(byte[] bytes, int at, int length, Dc stream, long offset, long verdict);
  }

  private final byte[] bytes;
  private final Dc stream;
  private final LogPoint after;
  private final int count;
  private final int keysAt;
  private final int keyBytes;
  private final int verdictsAt;
  private final int eventsAt;
  private final int start;
  private final int end;

  public LogEntry(long index, byte[] bytes) {
    this(index, bytes, 0, bytes.length);
  }

  public LogEntry(long index, byte[] bytes, int offset, int length) {
    ByteReader in = new ByteReader(bytes, offset, length);
    int version = in.getByte();
    NewerFormat.check("a log entry", version, VERSION);
    this.bytes = bytes;
    stream = STREAMS[in.getIndex(STREAMS.length)];
    after =
        new LogPoint(
            index,
            new Place(in.getVarLong(), in.getVarLong()),
            in.getVarLong(),
            version > 1 ? in.getLong() : StreamChecksum.UNKNOWN,
            version > 1 ? in.getLong() : StreamChecksum.UNKNOWN);
    count = in.getSize();
    keyBytes = version > VERSION_WITHOUT_KEYS ? in.getSize() : 0;
    keysAt = in.skip(keyBytes);
    verdictsAt = in.skip(in.getSize());
    eventsAt = in.position();
    start = offset;
    end = offset + length;
  }

  public byte[] toBytes() {
    return Arrays.copyOfRange(bytes, start, end);
  }

  public Dc stream() {
    return stream;
  }

  public LogPoint after() {
    return after;
  }

  /** The log just before this entry. */
  public LogPoint before() {
    StreamChecksum checksum = new StreamChecksum(after.checksum(stream));
    forEach((event, _, offset, _) -> checksum.remove(event, offset));
    return new LogPoint(
        after.index() - 1,
        Places.with(after.place(), stream, after.place().position(stream) - count),
        after.eventBytes() - (end - eventsAt),
        stream == Dc.EAST ? checksum.value() : after.eastChecksum(),
        stream == Dc.WEST ? checksum.value() : after.westChecksum());
  }

  /** Each event's actor, in order. */
  public long[] actors() {
    long[] actors = new long[count];
    ByteReader in = events();
    EventView event = new EventView();
    for (int i = 0; i < count; i++) {
      actors[i] = event.wrapNext(in).actor();
    }
    return actors;
  }

  /** The keys of the appends that its events came in. They name all of its events, in order. */
  public List<AppendKey> keys() {
    if (keyBytes == 0) {
      return List.of(new AppendKey(AppendKey.NONE, count));
    }
    List<AppendKey> keys = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes, keysAt, keyBytes); in.hasRemaining(); ) {
      keys.add(new AppendKey(in.getLong(), in.getIndex(count + 1)));
    }
    return keys;
  }

  public void forEach(Visitor visitor) {
    forEach(Places.START, after.place(), visitor);
  }

  /** Visits the events that {@code to} holds and {@code from} does not. */
  public void forEach(Place from, Place to, Visitor visitor) {
    forEach(from, to, Shortcut.NONE, visitor);
  }

  void forEach(Place from, Place to, Shortcut shortcut, Visitor visitor) {
    long first = after.place().position(stream) - count;
    long skipped = from.position(stream) - first;
    long wanted = Math.min(count, to.position(stream) - first);
    if (skipped >= wanted) {
      return;
    }
    ByteReader in = events();
    EventView event = new EventView();
    int nextVerdict = verdictsAt;
    for (int i = 0; i < wanted; i++) {
      long verdict = FIRST;
      if (nextVerdict < eventsAt && Bytes.getInt(bytes, nextVerdict) == i) {
        verdict = Bytes.getLong(bytes, nextVerdict + Integer.BYTES);
        nextVerdict += VERDICT_BYTES;
      }
      int length = in.getSize();
      int at = in.skip(length);
      if (i >= skipped && !shortcut.takes(bytes, at, length, stream, first + i, verdict)) {
        visitor.visit(event.wrap(bytes, at, length), stream, first + i, verdict);
      }
    }
  }

  private ByteReader events() {
    return new ByteReader(bytes, eventsAt, end - eventsAt);
  }

  /** Writes the entry that follows a point of the log. */
  public static final class Builder {
    private final Dc stream;
    private final LogPoint before;
    private final ByteWriter verdicts = new ByteWriter();
    private final ByteWriter keys = new ByteWriter();
    private final ByteWriter events;
    private final StreamChecksum checksum;
    private int count;
    private int keyed;
    private boolean hasKeys;

    public Builder(Dc stream, LogPoint before, int expectedBytes) {
      this.stream = stream;
      this.before = before;
      checksum = new StreamChecksum(before.checksum(stream));
      events = new ByteWriter(expectedBytes + Long.BYTES * 2);
    }

    /** The offset that the next event gets. */
    public long nextOffset() {
      return before.place().position(stream) + count;
    }

    public boolean isEmpty() {
      return count == 0;
    }

    public void add(EventView event, long verdict) {
      if (verdict != FIRST) {
        verdicts.putInt(count).putLong(verdict);
      }
      events.putSized(event.array(), event.offset(), event.length());
      checksum.add(event, nextOffset());
      count++;
    }

    /** Names the append of the events that were added since the last call. */
    public void endAppend(long key) {
      if (count > keyed) {
        keys.putLong(key).putVarLong(count - keyed);
        keyed = count;
        hasKeys |= key != AppendKey.NONE;
      }
    }

    public byte[] finish() {
      Place after = Places.with(before.place(), stream, nextOffset());
      ByteWriter head =
          new ByteWriter()
              .putByte(hasKeys ? VERSION : VERSION_WITHOUT_KEYS)
              .putVarLong(stream.ordinal())
              .putVarLong(after.east())
              .putVarLong(after.west())
              .putVarLong(before.eventBytes() + events.size())
              .putLong(stream == Dc.EAST ? checksum.value() : before.eastChecksum())
              .putLong(stream == Dc.WEST ? checksum.value() : before.westChecksum())
              .putVarLong(count);
      if (hasKeys) {
        head.putSized(keys.array(), 0, keys.size());
      }
      head.putSized(verdicts.array(), 0, verdicts.size());
      byte[] entry = Arrays.copyOf(head.array(), head.size() + events.size());
      System.arraycopy(events.array(), 0, entry, head.size(), events.size());
      return entry;
    }
  }
}
