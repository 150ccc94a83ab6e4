package feedshift.log.identity;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.archive.ObjectStore.Source;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A file of cells that are sorted by time and key, as a B-tree that is written once. This record is
 * all that stays in memory. See docs/formats/log-entries.md.
 *
 * @param rootAt where the root page starts; it ends the file
 * @param levels the pages that a lookup reads
 * @param hash that of its copy in the archive, or 0 while it is local
 * @param spans the first and last time of each stretch that has cells, in order
 */
public record TimeFile(String name, long bytes, long rootAt, int levels, long[] spans, long hash) {
  private static final int VERSION = 1;
  private static final int PAGE_BYTES = 4096;
  private static final int WRITE_BYTES = 256 << 10;

  /** With several spans, a few very old events do not make a file cover all the time since. */
  private static final int MOST_GAPS = 15;

  boolean isArchived() {
    return hash != 0;
  }

  TimeFile archivedAs(long copysHash) {
    return new TimeFile(name, bytes, rootAt, levels, spans, copysHash);
  }

  /** Reads every page, and throws {@link DamagedData} at a bad one. */
  void check(Source source) {
    check(source, rootAt, (int) (bytes - rootAt), levels - 1);
  }

  private void check(Source source, long position, int length, int level) {
    Page page = read(source, position, length);
    for (int cell = 0; level > 0 && cell < page.times.size(); cell++) {
      ByteReader child = page.value(cell);
      check(source, child.getVarLong(), (int) child.getVarLong(), level - 1);
    }
  }

  private Page read(Source source, long position, int length) {
    byte[] content = new byte[length];
    source.read(position, content, 0, length);
    return new Page(name, position, content);
  }

  boolean covers(long time) {
    return Coverage.covers(spans, time);
  }

  long lastTime() {
    return spans[spans.length - 1];
  }

  /** Finds cells. It keeps the last page of each level, so keys in order read each page once. */
  final class Reader {
    private final Source source;
    private final @Nullable Page[] pages = new Page[levels];

    Reader(Source source) {
      this.source = source;
    }

    @Nullable ByteReader get(long time, long key) {
      long position = rootAt;
      int length = (int) (bytes - rootAt);
      for (int level = levels - 1; ; level--) {
        Page page = pages[level];
        if (page == null || page.position != position) {
          page = read(source, position, length);
          pages[level] = page;
        }
        ByteReader value = page.find(time, key, level == 0);
        if (value == null || level == 0) {
          return value;
        }
        position = value.getVarLong();
        length = (int) value.getVarLong();
      }
    }
  }

  private static final class Page {
    final long position;
    private final byte[] content;
    private final LongArrayList times = new LongArrayList();
    private final IntArrayList keysAt = new IntArrayList();

    Page(String file, long position, byte[] content) {
      this.position = position;
      this.content = content;
      int end = content.length - Integer.BYTES;
      if (Bytes.getInt(content, end) != Bytes.checksum(content, 0, end)) {
        throw new DamagedData(file + " fails its checksum at byte " + position);
      }
      ByteReader in = new ByteReader(content, 0, end);
      NewerFormat.check(file, in.getByte(), VERSION);
      for (long time = 0; in.hasRemaining(); in.skip(in.getSize())) {
        time += in.getVarLong();
        times.add(time);
        keysAt.add(in.skip(Long.BYTES));
      }
    }

    /** The value of the key's cell or, unless it must be exact, of the last cell before it. */
    @Nullable ByteReader find(long time, long key, boolean exact) {
      int low = 0;
      int high = times.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compare(middle, time, key) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      if (low == 0 || (exact && compare(low - 1, time, key) != 0)) {
        return null;
      }
      return value(low - 1);
    }

    ByteReader value(int cell) {
      int at = keysAt.getInt(cell) + Long.BYTES;
      return new ByteReader(new ByteReader(content, at, content.length - at).getSized());
    }

    private int compare(int cell, long time, long key) {
      int byTime = Long.compare(times.getLong(cell), time);
      return byTime != 0 ? byTime : Long.compare(Bytes.getLong(content, keysAt.getInt(cell)), key);
    }
  }

  /** Writes a file from its start. The sink's row is the time, and its column the key. */
  static final class Writer implements CellSink {
    private record Gap(long after, long before) {}

    /** The page that one level is filling. */
    private static final class Level {
      final ByteWriter page = new ByteWriter();
      long firstTime;
      long firstKey;
      long lastTime;
    }

    private final String name;
    private final DiskFile file;
    private final List<Level> levels = new ArrayList<>();
    private final ByteWriter unwritten = new ByteWriter();
    private final PriorityQueue<Gap> widestGaps =
        new PriorityQueue<>(Comparator.comparingLong(gap -> gap.before() - gap.after()));
    private long written;
    private long firstTime;
    private long lastTime;

    Writer(String name, DiskFile file) {
      this.name = name;
      this.file = file;
      file.truncate(0);
    }

    @Override
    public void add(long time, long key, byte[] value, int offset, int length) {
      if (levels.isEmpty()) {
        firstTime = time;
      } else if (time > lastTime + 1) {
        widestGaps.add(new Gap(lastTime, time));
        if (widestGaps.size() > MOST_GAPS) {
          widestGaps.remove();
        }
      }
      lastTime = time;
      add(0, time, key, value, offset, length);
    }

    private void add(int height, long time, long key, byte[] value, int offset, int length) {
      if (height == levels.size()) {
        levels.add(new Level());
      }
      Level level = levels.get(height);
      if (level.page.size() >= PAGE_BYTES) {
        endPage(height);
      }
      if (level.page.size() == 0) {
        level.page.putByte(VERSION);
        level.firstTime = time;
        level.firstKey = key;
        level.lastTime = 0;
      }
      level.page.putVarLong(time - level.lastTime).putLong(key).putSized(value, offset, length);
      level.lastTime = time;
    }

    private void endPage(int height) {
      Level level = levels.get(height);
      long position = writePage(level.page);
      ByteWriter pointer = new ByteWriter().putVarLong(position).putVarLong(size() - position);
      add(height + 1, level.firstTime, level.firstKey, pointer.array(), 0, pointer.size());
    }

    private long writePage(ByteWriter page) {
      long position = size();
      unwritten
          .put(page.array(), 0, page.size())
          .putInt(Bytes.checksum(page.array(), 0, page.size()));
      page.clear();
      if (unwritten.size() >= WRITE_BYTES) {
        flush();
      }
      return position;
    }

    private long size() {
      return written + unwritten.size();
    }

    private void flush() {
      file.write(written, unwritten.array(), 0, unwritten.size());
      file.writeBack();
      written = size();
      unwritten.clear();
    }

    /** Ends the file and syncs it. Null if it has no cells. */
    @Nullable TimeFile finish() {
      if (levels.isEmpty()) {
        return null;
      }
      for (int height = 0; height < levels.size() - 1; height++) {
        endPage(height);
      }
      long rootAt = writePage(levels.getLast().page);
      flush();
      file.sync();
      LongArrayList spans = LongArrayList.of(firstTime, lastTime);
      widestGaps.forEach(gap -> spans.addAll(LongArrayList.of(gap.after(), gap.before())));
      spans.unstableSort(null);
      return new TimeFile(name, written, rootAt, levels.size(), spans.toLongArray(), 0);
    }
  }
}
