package feedshift.engine;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import java.util.Arrays;
import java.util.List;

/** A run on the heap. It needs no closing. */
public final class MemoryRun extends BlockRun {
  /** What every builder gives when it got no cells. */
  public static final MemoryRun EMPTY = new MemoryRun(List.of());

  private MemoryRun(List<List<Segment>> segments) {
    super(segments);
  }

  /** A builder for a run of any size, of any tables. */
  public static RunBuilder builder() {
    return builder(Pacer.NONE);
  }

  /** A builder that steps the pacer as the run grows. */
  public static RunBuilder builder(Pacer pacer) {
    return new BlockRunBuilder(new HeapOutput(), pacer);
  }

  @Override
  public long bytes() {
    return heapBytes();
  }

  private static final class HeapOutput implements BlockRunBuilder.Output {
    private final ByteWriter blocks = new ByteWriter();

    /** Small enough that the garbage collector treats a segment as an ordinary object. */
    @Override
    public int segmentBytes() {
      return 240 << 10;
    }

    @Override
    public void addBlock(byte[] block, int length) {
      blocks.put(block, 0, length);
    }

    @Override
    public Segment endSegment(KeyIndex keys, int[] offsets, long[] filter) {
      byte[] memory = Arrays.copyOf(blocks.array(), blocks.size() + BlockWriter.SLACK);
      blocks.clear();
      return new Segment(keys, offsets, filter, memory, 0);
    }

    @Override
    public Run finish(List<List<Segment>> tables) {
      return new MemoryRun(tables);
    }

    @Override
    public void discard() {
      blocks.clear();
    }
  }
}
