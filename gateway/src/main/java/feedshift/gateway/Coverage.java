package feedshift.gateway;

import feedshift.core.FeedKey;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The part of a feed that a reader has: everything from {@code floor} down, and the marked entries
 * above it. A post that arrives late is missing from the marks, whatever lies above it.
 */
record Coverage(FeedKey floor, NavigableSet<Mark> marks) {
  /** Two tokens of so many marks fit in a URL of 20 KB. */
  static final int MOST_MARKS = 1000;

  /** An entry's time, and a hash that tells it from others of that millisecond. Newest first. */
  record Mark(long time, int hash) implements Comparable<Mark> {
    static Mark of(FeedKey entry) {
      return new Mark(entry.time(), (int) FeedKey.hash(entry.time(), entry.id(), entry.author()));
    }

    @Override
    public int compareTo(Mark other) {
      return time != other.time
          ? Long.compare(other.time, time)
          : Integer.compare(hash, other.hash);
    }
  }

  Coverage(FeedKey floor) {
    this(floor, new TreeSet<>());
  }

  boolean covers(FeedKey entry) {
    return entry.compareTo(floor) >= 0 || marks.contains(Mark.of(entry));
  }

  /** Whether marks may have been left out. */
  boolean isFull() {
    return marks.size() == MOST_MARKS;
  }

  /** Keeps the newest marks, as many as there is room for. */
  void add(Mark mark) {
    if (mark.time() >= floor.time() && marks.add(mark) && marks.size() > MOST_MARKS) {
      marks.removeLast();
    }
  }

  void write(ByteWriter out) {
    Cursor.write(floor, out).putVarLong(marks.size());
    long time = floor.time();
    for (Mark mark : marks.reversed()) {
      out.putVarLong(mark.time() - time).putInt(mark.hash());
      time = mark.time();
    }
  }

  static Coverage read(ByteReader in) {
    Coverage seen = new Coverage(Cursor.readPlace(in));
    long time = seen.floor.time();
    for (int left = in.getIndex(MOST_MARKS + 1); left > 0; left--) {
      time += TokenFormat.upTo(Long.MAX_VALUE - time, in);
      seen.add(new Mark(time, in.getInt()));
    }
    return seen;
  }
}
