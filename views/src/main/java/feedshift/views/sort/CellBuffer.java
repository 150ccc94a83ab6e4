package feedshift.views.sort;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's finished cells until it is that table's turn in a run. What exceeds the
 * workspace's memory goes to a scratch file.
 */
public final class CellBuffer implements CellSink, AutoCloseable {
  private static final int MOST_BLOCK_BYTES = 240 << 10;

  private final Workspace space;
  private final long blockBytes;
  private final ByteWriter block = new ByteWriter(0);

  /** The first blocks. The file has those after them. */
  private final List<byte[]> blocks = new ArrayList<>();

  private @Nullable ScratchFile file;
  private long bytes;

  public CellBuffer(Workspace space) {
    this.space = space;
    blockBytes = Math.min(MOST_BLOCK_BYTES, space.memoryBytes() / 4);
  }

  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    if (block.putLong(row).putVarLong(column).putSized(value, offset, length).size()
        >= blockBytes) {
      endBlock();
    }
  }

  private void endBlock() {
    bytes += block.size();
    if (space.isExceededBy(bytes)) {
      file = file == null ? Objects.requireNonNull(space.scratch()).newFile() : file;
      file.append(block.array(), block.size());
    } else {
      blocks.add(block.toArray());
    }
    block.clear();
  }

  /** Passes the cells on in the order in which they came, once. */
  public void drainTo(CellSink out) {
    blocks.forEach(kept -> pass(kept, kept.length, out));
    if (file != null) {
      byte[] buffer = {};
      for (ScratchFile.Reader in = file.new Reader(0, file.blocks()); in.blocksLeft() > 0; ) {
        buffer = buffer.length < in.nextLength() ? new byte[2 * in.nextLength()] : buffer;
        pass(buffer, in.read(buffer), out);
      }
    }
    pass(block.array(), block.size(), out);
  }

  private void pass(byte[] cells, int length, CellSink out) {
    for (ByteReader in = new ByteReader(cells, 0, length); in.hasRemaining(); ) {
      long row = in.getLong();
      long column = in.getVarLong();
      int size = in.getSize();
      out.add(row, column, cells, in.skip(size), size);
    }
    space.pacer().step();
  }

  @Override
  public void close() {
    blocks.clear();
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
