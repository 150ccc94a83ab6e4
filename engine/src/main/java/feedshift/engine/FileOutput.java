package feedshift.engine;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a run's blocks to a new row file, which is created at the first write. */
final class FileOutput implements BlockRunBuilder.Output {
  private static final int SLICE_BYTES = 240 << 10;

  /** Another role's sync waits for all that is on its way to the disk. */
  private static final int WRITE_BACK_BYTES = 2 * SLICE_BYTES;

  private final StoreFolder folder;
  private final String name;
  private final ByteWriter slice = new ByteWriter();
  private final IntArrayList summaryLengths = new IntArrayList();
  private @Nullable DiskFile file;
  private long written;
  private long writtenBack;

  FileOutput(StoreFolder folder) {
    this.folder = folder;
    name = folder.newFileName();
    RowFile.writeHeader(slice);
  }

  /** Small enough for the collector to pack cached segments. It rounds large arrays up to 2 MiB. */
  @Override
  public int segmentBytes() {
    return 1 << 20;
  }

  @Override
  public void addBlock(byte[] block, int length) {
    if (slice.size() >= SLICE_BYTES) {
      writeSlice();
    }
    slice.put(block, 0, length);
  }

  @Override
  public Segment endSegment(KeyIndex keys, int[] offsets, long[] filter) {
    int start = slice.size();
    long position = written + start - offsets[keys.size()];
    Segment segment = new Segment(keys, offsets, filter, RowFile.NO_MEMORY, position);
    RowFile.writeSummary(segment, slice);
    summaryLengths.add(slice.size() - start);
    return segment;
  }

  @Override
  public Run finish(List<List<Segment>> tables) {
    RowFile.writeDirectory(tables, summaryLengths, slice);
    DiskFile complete = writeSlice();
    complete.sync();
    folder.sync();
    FileRun run = new FileRun(folder, name, complete, tables);
    folder.holdUntilClaimed(run);
    return run;
  }

  private DiskFile writeSlice() {
    folder.checkOpen();
    if (file == null) {
      file = folder.open(name);
    }
    file.write(written, slice.array(), 0, slice.size());
    written += slice.size();
    slice.clear();
    if (written - writtenBack >= WRITE_BACK_BYTES) {
      file.writeBack();
      writtenBack = written;
    }
    return file;
  }

  @Override
  public void discard() {
    if (file != null) {
      folder.dispose(name, file);
    }
  }
}
