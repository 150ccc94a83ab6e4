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

/**
 * Packs blocks of {@link FollowState}s, and any restrictions behind them. See
 * docs/formats/packing.md.
 */
final class FollowPacking implements Packing.OfBlocks {
  /** A stamp of six bytes, and an id. */
  private static final int USUAL_VALUE_BYTES = 14;

  private static final int MOST_HEAD_BYTES =
      KeyCode.MOST_HEAD_BYTES + IdCode.MOST_HEAD_BYTES + 2 + Long.BYTES;
  private static final int MOST_CELL_BYTES = KeyCode.MOST_KEY_BYTES + 2 * Long.BYTES;

  /** In the lowest stamp, this bit says that some of the block's cells have restrictions. */
  private static final long HAS_RESTRICTIONS = Long.MIN_VALUE;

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
      int restBytes = 0;
      for (int i = 0; i < count; i++) {
        stamps[i] = cells.value(i, value).getLongVarLong();
        ids[i] = value.getLong();
        least = Math.min(least, stamps[i]);
        restBytes += value.remaining();
      }
      for (int i = 0; i < count; i++) {
        stamps[i] -= least;
      }
      keys.write(cells, bits.start(MOST_HEAD_BYTES + count * (MOST_CELL_BYTES + 2) + restBytes));
      bits.put(restBytes == 0 ? least : least | HAS_RESTRICTIONS, Long.SIZE);
      for (int i = 0; restBytes > 0 && i < count; i++) {
        putRest(cells.value(i, value));
      }
      bits.putList(stamps, count);
      idCode.write(stamps, ids, count, bits);
      bits.endIn(out);
    }

    private void putRest(ByteReader cell) {
      cell.getVarLong();
      cell.skip(Long.BYTES);
      bits.put(cell.hasRemaining() ? 1 : 0, 1);
      if (cell.hasRemaining()) {
        bits.put(cell.remaining(), Byte.SIZE);
      }
      while (cell.hasRemaining()) {
        bits.put(cell.getByte(), Byte.SIZE);
      }
    }
  }

  private static final class Reader implements Unpacker {
    private final long[] stamps = new long[CellList.MOST_CELLS];
    private final long[] ids = new long[CellList.MOST_CELLS];
    private final BitReader bits = new BitReader();
    private final KeyCode keys = new KeyCode();
    private final IdCode idCode = new IdCode();
    private final ByteWriter rests = new ByteWriter(0);
    private final int[] restStarts = new int[CellList.MOST_CELLS + 1];

    @Override
    public void unpack(ByteReader block, long firstRow, CellList cells) {
      int count = keys.read(bits.wrap(block.array(), block.position()), firstRow, cells);
      long least = bits.get(Long.SIZE);
      boolean hasRestrictions = (least & HAS_RESTRICTIONS) != 0;
      if (hasRestrictions) {
        least &= ~HAS_RESTRICTIONS;
        readRests(count);
      }
      bits.getList(stamps, count);
      idCode.open(bits, count);
      idCode.readAll(block.array(), stamps, ids, count);
      for (int i = 0; i < count; i++) {
        FollowState.write(least + stamps[i], ids[i], cells.values());
        if (hasRestrictions) {
          cells.values().put(rests.array(), restStarts[i], restStarts[i + 1] - restStarts[i]);
        }
        cells.endCell();
      }
    }

    private void readRests(int count) {
      rests.clear();
      for (int i = 0; i < count; restStarts[++i] = rests.size()) {
        for (long left = bits.get(1) == 0 ? 0 : bits.get(Byte.SIZE); left > 0; left--) {
          rests.putByte((int) bits.get(Byte.SIZE));
        }
      }
    }
  }
}
