package feedshift.views.feeds;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.sort.RandomReads;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.ScratchFile;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes the slots of one {@link PostTable}, on the heap or to a scratch file. */
final class SlotWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;

  /** It fails the slot's check, should the write that replaces it be lost. */
  private static final byte[] UNWRITTEN = new byte[PostTable.SLOT_BYTES];

  /** The slots that are not in the file yet. */
  private final ByteWriter table = new ByteWriter();

  private final ByteWriter filled = new ByteWriter();
  private long slotsInFile;
  private long slots;
  private @Nullable ScratchFile file;

  /** Without scratch space, all stays on the heap. */
  SlotWriter(@Nullable Scratch scratch) {
    file = scratch == null ? null : scratch.newMappedFile();
  }

  long size() {
    return slots;
  }

  void add(long time, long id, int kindAndTag) {
    PostTable.writeSlot(slots++, time, id, kindAndTag, table);
  }

  /** Adds a slot that is {@linkplain #fill filled} later. */
  void addUnwritten() {
    table.put(UNWRITTEN, 0, UNWRITTEN.length);
    slots++;
  }

  void fill(long slot, long time, long id) {
    PostTable.writeSlot(slot, time, id, 0, filled.clear());
    if (slot < slotsInFile) {
      Objects.requireNonNull(file)
          .overwrite(slot * PostTable.SLOT_BYTES, filled.array(), filled.size());
    } else {
      int at = (int) (slot - slotsInFile) * PostTable.SLOT_BYTES;
      System.arraycopy(filled.array(), 0, table.array(), at, filled.size());
    }
  }

  void flushIfFull(Pacer pacer) {
    if (file != null && table.size() >= BLOCK_BYTES) {
      flush(file);
      pacer.step();
    }
  }

  private void flush(ScratchFile to) {
    if (table.size() > 0) {
      to.append(table.array(), table.size());
      slotsInFile = slots;
      table.clear();
    }
  }

  /** The table, which the caller closes. Takes what gets its bytes ready for their readers. */
  PostTable finish(UnaryOperator<RandomReads> preparation, double hiddenShare) {
    if (file == null || slots == 0) {
      MemorySegment all = MemorySegment.ofArray(table.array()).asSlice(0, table.size());
      return new PostTable(preparation.apply(new RandomReads(all)), null, hiddenShare);
    }
    flush(file);
    PostTable mapped =
        new PostTable(preparation.apply(new RandomReads(file.map())), file, hiddenShare);
    file = null;
    return mapped;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
