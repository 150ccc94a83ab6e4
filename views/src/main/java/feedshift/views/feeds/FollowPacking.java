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
    return 48 * USUAL_VALUE_BYTES;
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
    private final long[] times = new long[CellList.MOST_CELLS];
    private final long[] ids = new long[CellList.MOST_CELLS];
    private final ByteReader value = new ByteReader();
    private final BitWriter bits = new BitWriter();
    private final KeyCode keys = new KeyCode();
    private final IdCode idCode = new IdCode();

    @Override
    public void pack(CellList cells, ByteWriter out) {
      int count = cells.size();
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int i = 0; i < count; i++) {
        stamps[i] = cells.value(i, value).getVarLong();
        times[i] = FollowState.time(stamps[i]);
        ids[i] = value.getLong();
        least = Math.min(least, stamps[i]);
        most = Math.max(most, stamps[i]);
        if (value.hasRemaining()) {
          throw new IllegalArgumentException("a follow's cell has a field that files would lose");
        }
      }
      int stampWidth = BitWriter.width(most - least);
      keys.start(cells, bits.start(MOST_HEAD_BYTES + count * MOST_CELL_BYTES));
      bits.put(BitWriter.width(least), BitWriter.WIDTH_BITS).putWide(least, BitWriter.width(least));
      bits.put(stampWidth, BitWriter.WIDTH_BITS);
      idCode.start(times, ids, count, bits);
      for (int i = 0; i < count; i++) {
        if (i > 0) {
          keys.put(cells, i, bits);
        }
        bits.putWide(stamps[i] - least, stampWidth);
        idCode.put(ids[i], times[i] - times[Math.max(0, i - 1)], bits);
      }
      bits.endIn(out);
    }
  }

  private static final class Reader implements Unpacker {
    private final BitReader bits = new BitReader();
    private final KeyCode keys = new KeyCode();
    private final IdCode ids = new IdCode();

    @Override
    public void unpack(ByteReader block, long firstRow, CellList cells) {
      int count = keys.start(firstRow, bits.wrap(block.array(), block.position()));
      long least = bits.getWide(bits.getInt(BitWriter.WIDTH_BITS));
      int stampWidth = bits.getInt(BitWriter.WIDTH_BITS);
      ids.start(bits);
      long lastTime = 0;
      for (int i = 0; i < count; i++) {
        if (i > 0) {
          keys.next(bits);
        }
        long stamp = least + bits.getWide(stampWidth);
        long time = FollowState.time(stamp);
        FollowState.write(stamp, ids.get(i == 0 ? 0 : time - lastTime, bits), cells.values());
        cells.endCell(keys.row(), keys.column());
        lastTime = time;
      }
    }
  }
}
