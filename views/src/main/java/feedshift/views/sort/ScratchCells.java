package feedshift.views.sort;

import feedshift.engine.CellSink;
import feedshift.engine.Cells;
import feedshift.engine.Run;
import feedshift.engine.Runs;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Sorted runs of one table's cells in a scratch file, which are added up in the end. */
public final class ScratchCells implements CellSink, AutoCloseable {
  private static final int MOST_BLOCK_BYTES = 256 << 10;

  /** So many runs can be merged in the workspace's own memory. */
  private static final int BLOCKS_IN_MEMORY = 256;

  private final Workspace space;
  private final ScratchFile file;
  private final ScratchFile.Writer writer;
  private final long blockBytes;
  private final ByteWriter block = new ByteWriter();

  /** The first block of each run, and then that of the next. */
  private final IntArrayList bounds = IntArrayList.of(0);

  /** Takes a workspace that has scratch files. */
  public ScratchCells(Workspace space) {
    this.space = space;
    file = Objects.requireNonNull(space.scratch()).newFile();
    writer = file.new Writer(space.memoryBytes() / 32);
    blockBytes = Math.min(MOST_BLOCK_BYTES, space.memoryBytes() / BLOCKS_IN_MEMORY);
  }

  /** Adds a cell that comes after all others of its run. */
  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    if (block.putLong(row).putLong(column).putSized(value, offset, length).size() >= blockBytes) {
      endBlock();
    }
  }

  private void endBlock() {
    if (block.size() > 0) {
      writer.append(block.array(), block.size());
      block.clear();
      space.pacer().step();
    }
  }

  public void endRun() {
    endBlock();
    writer.flush();
    bounds.add(file.blocks());
  }

  /** Passes on the sum of the runs, in order. */
  public void sumTo(Table table, CellSink out) {
    long readAhead = space.memoryBytes() / bounds.size() - blockBytes;
    List<Run> runs = new ArrayList<>();
    for (int run = 1; run < bounds.size(); run++) {
      runs.add(new Stretch(file.new Reader(bounds.getInt(run - 1), bounds.getInt(run), readAhead)));
    }
    Runs.scan(table, runs, false, out, space.pacer());
  }

  @Override
  public void close() {
    file.close();
  }

  /** One run, which can be read once. */
  private final class Stretch implements Run, Cells {
    private final ByteReader rest = new ByteReader();
    private final ByteReader value = new ByteReader();
    private final ScratchFile.Reader blocks;
    private long row;
    private long column;
    private int length;

    Stretch(ScratchFile.Reader blocks) {
      this.blocks = blocks;
    }

    @Override
    public Cells cells(Table table) {
      return this;
    }

    @Override
    public long bytes() {
      return blocks.blocksLeft() * blockBytes;
    }

    @Override
    public boolean seek(long toRow, long toColumn) {
      throw new UnsupportedOperationException("a scratch run is only read in order");
    }

    @Override
    public boolean next() {
      if (!rest.hasRemaining()) {
        if (blocks.blocksLeft() == 0) {
          return false;
        }
        int size = blocks.nextLength();
        byte[] buffer = rest.array().length < size ? new byte[size + size / 8] : rest.array();
        rest.wrap(buffer, 0, blocks.read(buffer));
      }
      row = rest.getLong();
      column = rest.getLong();
      length = rest.getSize();
      rest.skip(length);
      return true;
    }

    @Override
    public long row() {
      return row;
    }

    @Override
    public long column() {
      return column;
    }

    @Override
    public ByteReader value() {
      return value.wrap(rest.array(), rest.position() - length, length);
    }
  }
}
