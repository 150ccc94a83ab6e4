package feedshift.consensus.segment;

import feedshift.consensus.group.Retention;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.archive.Archive;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The list of a log's archived segments, which hold its entries from the first on. It is a file of
 * fixed-size rows, searched in place, so it takes no memory. Safe on any thread. See
 * docs/formats/archive.md.
 */
public final class ArchiveCatalog {
  private static final String FILE = "archived";
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCatalog.class);
  private static final int VERSION = 1;
  private static final int ROW_BYTES = 2 * Integer.BYTES + 6 * Long.BYTES;

  /** One segment, as any replica of the log would list it. */
  public record Row(
      long firstIndex, long lastIndex, long size, long hash, long marksSize, long marksHash) {}

  private final Retention.Archiving settings;
  private final DiskFile file;
  private long rows;
  private volatile long lastIndex;

  ArchiveCatalog(Disk folder, Retention.Archiving settings) {
    this.settings = settings;
    file = folder.open(FILE);
    folder.sync();
    rows = file.size() / ROW_BYTES;
    dropDamagedRows();
  }

  static boolean hasRows(Disk folder) {
    if (!folder.list().contains(FILE)) {
      return false;
    }
    try (DiskFile file = folder.open(FILE)) {
      return file.size() >= ROW_BYTES;
    }
  }

  void close() {
    file.close();
  }

  public Retention.Archiving settings() {
    return settings;
  }

  /** The last entry that is archived, or 0. */
  public long lastIndex() {
    return lastIndex;
  }

  /** About how much is archived. */
  public synchronized long bytes() {
    return rows * settings.segmentBytes();
  }

  /** Forgets the first damaged row and all later ones. Their entries are copied from a peer. */
  private void dropDamagedRows() {
    long last = 0;
    for (long row = 0; row < rows; row++) {
      ArchivedSegment segment = read(row);
      if (segment == null || segment.firstIndex() != last + 1) {
        LOG.warn(
            "The list of archived segments of {} is damaged at row {}", settings.folder(), row);
        rows = row;
      } else {
        last = segment.lastIndex();
      }
    }
    lastIndex = last;
  }

  synchronized void clear() {
    file.truncate(0);
    file.sync();
    rows = 0;
    lastIndex = 0;
  }

  /** The segment with this entry. Null if a row is damaged, after which the list is shorter. */
  synchronized @Nullable ArchivedSegment find(long index) {
    try {
      long row = rowOf(index);
      return row < rows ? intact(row) : null;
    } catch (DamagedData e) {
      dropDamagedRows();
      return null;
    }
  }

  /** The first row that ends at or after the entry. */
  private long rowOf(long index) {
    long low = 0;
    for (long high = rows; low < high; ) {
      long middle = (low + high) >>> 1;
      if (intact(middle).lastIndex() < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Durably lists the segment that follows the last one, or lists a new copy of an earlier one.
   * Throws {@link DamagedData} if it fits neither way.
   */
  void put(ArchivedSegment segment) {
    write(segment);
    // Readers do not wait for the sync. The local file stays until it has passed.
    file.sync();
  }

  private synchronized void write(ArchivedSegment segment) {
    try {
      writeRow(segment);
    } catch (DamagedData e) {
      dropDamagedRows();
      throw e;
    }
  }

  private void writeRow(ArchivedSegment segment) {
    long row = segment.firstIndex() == lastIndex + 1 ? rows : rowOf(segment.firstIndex());
    if (segment.firstIndex() != lastIndex + 1
        && (row == rows
            || intact(row).firstIndex() != segment.firstIndex()
            || intact(row).lastIndex() != segment.lastIndex())) {
      throw new DamagedData(segment.name() + " has no place in the list of archived segments");
    }
    ByteWriter out = new ByteWriter().putInt(0).putInt(VERSION);
    out.putLong(segment.firstIndex()).putLong(segment.lastIndex());
    out.putLong(segment.records().size()).putLong(segment.records().hash());
    out.putLong(segment.marks().size()).putLong(segment.marks().hash());
    Bytes.setInt(out.array(), 0, checksum(out.array()));
    if (row == rows && file.size() > row * ROW_BYTES) {
      file.truncate(row * ROW_BYTES);
    }
    file.write(row * ROW_BYTES, out.array(), 0, ROW_BYTES);
    rows = Math.max(rows, row + 1);
    lastIndex = Math.max(lastIndex, segment.lastIndex());
  }

  public String recordsName(long firstIndex) {
    return settings.folder() + "/" + Segment.nameOf(firstIndex, Segment.SUFFIX);
  }

  public String marksName(long firstIndex) {
    return settings.folder() + "/" + Segment.nameOf(firstIndex, Segment.INDEX_SUFFIX);
  }

  private ArchivedSegment intact(long row) {
    ArchivedSegment segment = read(row);
    if (segment == null) {
      throw new DamagedData("the list of archived segments is damaged");
    }
    return segment;
  }

  private @Nullable ArchivedSegment read(long row) {
    byte[] bytes = new byte[ROW_BYTES];
    file.read(row * ROW_BYTES, bytes, 0, ROW_BYTES);
    ByteReader in = new ByteReader(bytes);
    if (in.getInt() != checksum(bytes)) {
      return null;
    }
    NewerFormat.check(FILE, in.getInt(), VERSION);
    return segmentOf(
        new Row(
            in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong()));
  }

  /** This replica's own objects for a row, which may or may not exist. */
  public ArchivedSegment segmentOf(Row row) {
    return new ArchivedSegment(
        settings.archive(),
        row.firstIndex,
        row.lastIndex,
        new Archive.Copy(recordsName(row.firstIndex), row.size, row.hash),
        new Archive.Copy(marksName(row.firstIndex), row.marksSize, row.marksHash));
  }

  /** Up to so many rows, from the one with this entry on. */
  public synchronized List<Row> rowsFrom(long index, int most) {
    return LongStream.range(rowOf(index), rows)
        .limit(most)
        .mapToObj(this::intact)
        .map(ArchivedSegment::row)
        .toList();
  }

  /** Durably lists the segments that follow the last one. */
  public void putAll(List<Row> more) {
    more.forEach(row -> write(segmentOf(row)));
    file.sync();
  }

  private static int checksum(byte[] row) {
    return Bytes.checksum(row, Integer.BYTES, ROW_BYTES - Integer.BYTES);
  }
}
