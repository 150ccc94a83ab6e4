package feedshift.engine;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a run's blocks to a new row file, which is created at the first write. */
final class FileOutput implements BlockRunBuilder.Output {
  private static final int SLICE_BYTES = 240 << 10;
  private static final int UNCACHED_SLICE_BYTES = 960 << 10;

  /** Another role's sync waits for all that is on its way to the disk. */
  private static final int WRITE_BACK_BYTES = 2 * SLICE_BYTES;

  /** Past this size a file is written, and scanned, without the page cache. */
  static final long CACHED_BYTES = 16 << 20;

  private static final int MOST_SEGMENT_BYTES = 16 << 20;

  /**
   * The part of the heap that a node's writers keep of their hot tables, with one for each core.
   */
  private static final int KEPT_HEAP_PART = 12;

  private final StoreFolder folder;
  private final Pacer pacer;
  private final String name;
  private final ByteWriter slice = new ByteWriter();
  private final IntArrayList segmentsOfTable = new IntArrayList();
  private final ByteWriter directory = new ByteWriter();
  private final ByteWriter dictionaries = new ByteWriter();
  private final Packing.Level level;
  private final boolean isFirst;
  private final WrittenBlocks kept;
  private final List<CellIndex.Sizes> sizes = new ArrayList<>();
  private @Nullable DiskFile file;
  private boolean isHot;
  private long written;
  private long writtenBack;

  /**
   * The pacer is for filling the node's cache, which comes before anyone reads the file.
   *
   * @param isFirst whether the store is still empty, and so has no readers
   */
  FileOutput(StoreFolder folder, boolean isFirst, Pacer pacer) {
    this.isFirst = isFirst;
    this.pacer = pacer;
    this.folder = folder;
    name = folder.newFileName();
    kept = new WrittenBlocks(folder.host.heapBytes() / KEPT_HEAP_PART / folder.host.cores());
    level = folder.packingLevel();
    RowFile.writeHeader(folder.levelInHeader(level), slice);
  }

  @Override
  public @Nullable Packing packingOf(Table table) {
    return level == Packing.Level.NONE ? null : folder.packingOf(table.id());
  }

  @Override
  public Packing.Level level() {
    return level;
  }

  @Override
  public void addDictionary(Table table, byte[] dictionary) {
    dictionaries.putVarLong(table.id()).putSized(dictionary);
  }

  @Override
  public boolean isFull(SegmentDraft segment) {
    return Summary.bytes(segment.filterLines(), segment.blocks()) >= Summary.USUAL_BYTES
        || segment.blockBytes() >= MOST_SEGMENT_BYTES;
  }

  @Override
  public CellIndex.@Nullable Sizes startTable(Table table) {
    isHot = folder.hot.stream().anyMatch(hot -> hot.table().id() == table.id());
    for (HotTable hot : folder.hot) {
      if (hot.table().id() == table.id() && hot.isIndexed()) {
        sizes.add(new CellIndex.Sizes(hot, folder.host.wallMillis()));
        return sizes.getLast();
      }
    }
    return null;
  }

  @Override
  public void addBlock(byte[] block, int length) {
    if (slice.size() >= (written < CACHED_BYTES ? SLICE_BYTES : UNCACHED_SLICE_BYTES)) {
      writePages();
    }
    slice.put(block, 0, length);
    keepFrom(slice.size() - length);
  }

  @Override
  public void endSegment(Table table, SegmentDraft segment) {
    Directory.writeEntry(segment, written + slice.size() - segment.blockBytes(), directory);
    int summaryAt = slice.size();
    Summary.write(segment, slice);
    keepFrom(summaryAt);
    segmentsOfTable.size(table.id() + 1);
    segmentsOfTable.set(table.id(), segmentsOfTable.getInt(table.id()) + 1);
  }

  private void keepFrom(int at) {
    if (isHot) {
      kept.add(written + at, slice.array(), at, slice.size() - at);
    }
  }

  @Override
  public Run finish() {
    RowFile.writeDirectory(segmentsOfTable, directory, dictionaries, slice);
    DiskFile complete = openFile();
    complete.write(written, slice.array(), 0, slice.size());
    complete.sync();
    folder.sync();
    FileRun run = new FileRun(folder, name, complete);
    for (CellIndex.Sizes ofTable : sizes) {
      FileTable content = run.content(ofTable.hot.table());
      if (content != null) {
        content.writtenSizes = ofTable;
      }
    }
    try {
      run.fillCacheFrom(kept, cachedAtOnce(), pacer);
      folder.holdUntilClaimed(run);
    } catch (RuntimeException e) {
      run.freeCache();
      throw e;
    }
    return run;
  }

  /**
   * A large first file would have to be read again, which takes a third of a content shard's build.
   * The next steps read only whole rows, so the other tables are left to the store's upkeep, which
   * caches them beside those steps.
   */
  private List<HotTable> cachedAtOnce() {
    return isFirst && !kept.isWhole() && written > CACHED_BYTES
        ? folder.hot.stream().filter(hot -> hot.table().readByRow()).toList()
        : folder.hot;
  }

  private DiskFile openFile() {
    folder.checkOpen();
    if (file == null) {
      file = folder.open(name);
    }
    return file;
  }

  /** Writes the slice up to its last whole page. */
  private void writePages() {
    int rest = slice.size() % DiskFile.PAGE_BYTES;
    int length = slice.size() - rest;
    DiskFile out = openFile();
    if (written >= CACHED_BYTES) {
      out.writeUncached(written, slice.array(), 0, length);
    } else {
      out.write(written, slice.array(), 0, length);
      if (written + length - writtenBack >= WRITE_BACK_BYTES) {
        out.writeBack();
        writtenBack = written + length;
      }
    }
    written += length;
    folder.writtenBytes.add(length);
    slice.clear().put(slice.array(), length, rest);
  }

  @Override
  public void discard() {
    if (file != null) {
      folder.dispose(name, file);
    }
  }
}
