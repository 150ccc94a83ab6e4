package feedshift.views.feeds;

import feedshift.core.event.FollowState;
import feedshift.engine.CellList;
import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.bits.BitReader;
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.IdCode;
import feedshift.views.bits.KeyCode;
import java.util.function.Supplier;

/** Packs blocks of {@link FollowState}s. See docs/formats/packing.md. */
final class FollowPacking implements Packing.OfBlocks {
  /** A stamp of six bytes, and an id. */
  private static final int USUAL_VALUE_BYTES = 14;

  private static final int MOST_HEAD_BYTES =
      KeyCode.MOST_HEAD_BYTES + IdCode.MOST_HEAD_BYTES + 2 + Long.BYTES;
  private static final int MOST_CELL_BYTES = KeyCode.MOST_KEY_BYTES + 2 * Long.BYTES;

  @Override
  public int valueBytes() {
    return CellList.MOST_CELLS * USUAL_VALUE_BYTES;
  }

  @Override
  public BlockPacker newPacker() {
    return new Packer();
  }

  @Override
  public Supplier<Unpacker> open(ByteReader dictionary) {
    return Reader::new;
  }

  private static final class Packer implements BlockPacker {
    private final long[] stamps = new long[CellList.MOST_CELLS];
    private final long[] ids = new long[CellList.MOST_CELLS];
    private final ByteReader value = new ByteReader();
    private final BitWriter bits = new BitWriter();
    private final KeyCode keys = new KeyCode();
    private final IdCode idCode = new IdCode();

    @Override
    public void pack(CellList cells, ByteWriter out) {
      int count = cells.size();
      long least = Long.MAX_VALUE;
      for (int i = 0; i < count; i++) {
        stamps[i] = cells.value(i, value).getVarLong();
        ids[i] = value.getLong();
        least = Math.min(least, stamps[i]);
        if (value.hasRemaining()) {
          throw new IllegalArgumentException("a follow's cell has a field that files would lose");
        }
      }
      for (int i = 0; i < count; i++) {
        stamps[i] -= least;
      }
      keys.write(cells, bits.start(MOST_HEAD_BYTES + count * MOST_CELL_BYTES));
      bits.put(least, Long.SIZE).putList(stamps, count);
      idCode.write(stamps, ids, count, bits);
      bits.endIn(out);
    }
  }

  private static final class Reader implements Unpacker {
    private final long[] stamps = new long[CellList.MOST_CELLS];
    private final long[] ids = new long[CellList.MOST_CELLS];
    private final BitReader bits = new BitReader();
    private final KeyCode keys = new KeyCode();
    private final IdCode idCode = new IdCode();

    @Override
    public void unpack(ByteReader block, long firstRow, CellList cells) {
      int count = keys.read(bits.wrap(block.array(), block.position()), firstRow, cells);
      long least = bits.get(Long.SIZE);
      bits.getList(stamps, count);
      idCode.open(bits, count);
      idCode.readAll(block.array(), stamps, ids, count);
      for (int i = 0; i < count; i++) {
        FollowState.write(least + stamps[i], ids[i], cells.values());
        cells.endCell();
      }
    }
  }
}
