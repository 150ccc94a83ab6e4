package feedshift.liststore;

import feedshift.engine.Packing;
import feedshift.engine.Table;
import feedshift.runtime.DamagedData;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's blocks: their layout, and their life from being taken to being freed.
 *
 * <p>A key's block names the block that was its newest <em>before</em> it, for readers of older
 * versions, and the one <em>below</em> it, with the rest of its row. A cell has none below, unless
 * it is an addition to the one before it. Long content lies in a chain of <em>pieces</em>. Once
 * readers can reach a block its content never changes, and its pointers only to equal copies. A
 * block that is replaced is {@link Retired} until no reader can reach it.
 */
final class Blocks {
  /** What a block is. All of them name their key, so the compactor can find what points at them. */
  static final int SHORT = 0;

  static final int LONG = 1;
  static final int PIECE = 2;
  static final int BUCKET = 3;

  /** Twenty versions a second fill these bits in 1,700 years. */
  static final int VERSION_BITS = 40;

  /** The fields. Those that change under readers are aligned. */
  private static final int LENGTH = 2;

  static final int QUEUED_NEXT = 4;
  private static final int ROW = 8;
  private static final int BEFORE = 16;
  private static final int VERSION = 20;
  private static final int KIND = 25;
  private static final int COLUMN = 26;
  private static final int VOIDS = 26;
  static final int BELOW = 28;
  static final int ROW_HEAD_BYTES = 32;
  private static final int CELL_HEAD_BYTES = 34;

  /** A long block or a piece has the next piece, and then two lengths or its content. */
  static final int MORE = 36;

  static final int PIECE_HEAD_BYTES = 40;
  private static final int LONG_LENGTH = 40;
  private static final int CELLS_LENGTH = 44;
  private static final int LONG_BYTES = 48;

  private static final int MOST_COPIED_BY_WORDS = 96;
  private static final int TYPE_BITS = 2;

  /**
   * The bit of a kind that marks an addition; see {@link CellSums}. It leaves room for 32 tables.
   */
  private static final int ADDITION = 0x80;

  private static final int MOST_VOIDS = 0xffff;

  final Pages pages;
  final Allocator allocator;
  final Retired retired;

  /** How far long chunks of feeds are packed. */
  final Supplier<Packing.Level> packing;

  /** Stands for the shard without keeping it on the heap. */
  final Object stamp = new Object();

  /** The most content of a short block, and that of every piece but a chain's last. */
  final int pieceBytes;

  private volatile @Nullable DamagedData damage;

  Blocks(Pages pages, Supplier<Packing.Level> packing, Consumer<DamagedData> onDamage) {
    this.packing = packing;
    this.pages = pages;
    allocator =
        new Allocator(
            pages,
            found -> {
              damage = found;
              onDamage.accept(found);
            });
    retired = new Retired(pages, allocator);
    pieceBytes = allocator.mostBlockBytes() - PIECE_HEAD_BYTES;
  }

  /** Does work that a damaged store can go without, since its owner is about to close it. */
  void tidy(Runnable work) {
    try {
      requireSound();
      work.run();
    } catch (DamagedData _) {
      // The owner has been told.
    }
  }

  /** Damage may have stopped a write halfway, so no block is taken or freed after it. */
  void requireSound() {
    DamagedData found = damage;
    if (found != null) {
      throw found;
    }
  }

  static int headBytes(Table table) {
    return table.readByRow() ? ROW_HEAD_BYTES : CELL_HEAD_BYTES;
  }

  /** A block with no version and no pointers. Throws {@link Pages.Full}. */
  int take(int type, Table table, long row, long column, int bytes) {
    return begin(allocator.take(bytes), type, table, row, column, bytes);
  }

  /** The same in memory that the caller has. */
  int begin(int block, int type, Table table, long row, long column, int bytes) {
    pages.setShort(block, LENGTH, bytes - headBytes(table));
    pages.setLong(block, ROW, row);
    pages.setByte(block, KIND, table.id() << TYPE_BITS | type);
    if (table.readByRow() || type == BUCKET) {
      pages.setShort(block, VOIDS, 0);
      pages.setInt(block, BELOW, 0);
    } else {
      pages.setLong(block, COLUMN, column);
    }
    return block;
  }

  /** A block for pieces of so many bytes, of which the first {@code cellsLength} are cells. */
  int takeLong(Table table, long row, long column, int firstPiece, int length, int cellsLength) {
    int block = take(LONG, table, row, column, LONG_BYTES);
    pages.setInt(block, MORE, firstPiece);
    pages.setInt(block, LONG_LENGTH, length);
    pages.setInt(block, CELLS_LENGTH, cellsLength);
    return block;
  }

  /** A short block from an image on the heap, which has all of its head but the length. */
  int takeShort(byte[] image, int start, int headBytes, int length) {
    int block = allocator.take(headBytes + length);
    pages.writeWords(block, ROW, image, start, headBytes + length);
    pages.setShort(block, LENGTH, length);
    return block;
  }

  /** An equal block elsewhere. */
  int copy(int block) {
    return copy(block, Math.min(allocator.bytes(block), allocator.mostBlockBytes()));
  }

  int copy(int block, int bytes) {
    int copy = allocator.take(bytes);
    if (bytes <= MOST_COPIED_BY_WORDS) {
      pages.setShort(copy, LENGTH, pages.getShort(block, LENGTH));
      for (int at = ROW; at < bytes; at += Long.BYTES) {
        pages.setLong(copy, at, pages.getLong(block, at));
      }
    } else {
      pages.copy(block, copy, Allocator.TAG_BYTES, bytes - Allocator.TAG_BYTES);
    }
    return copy;
  }

  /** Gives a block that no reader can reach yet its place among the versions. */
  void stamp(int block, int before, long version) {
    pages.setInt(block, BEFORE, before);
    // A read would wait for the new block's line, where these writes do not.
    pages.setInt(block, VERSION, (int) version);
    pages.setByte(block, VERSION + Integer.BYTES, (int) (version >>> Integer.SIZE));
  }

  /** Has a cell's block that no reader can reach yet add to the one before it. */
  void makeAddition(int block) {
    pages.setByte(block, KIND, kind(block) | ADDITION);
  }

  /**
   * Gives such a block its place among its row's links. Returns how many of the void entries it can
   * count.
   */
  int stack(int block, int below, int voids) {
    pages.setInt(block, BELOW, below);
    int counted = Math.min(voids, MOST_VOIDS);
    pages.setShort(block, VOIDS, counted);
    return counted;
  }

  /** Reads a field that may change under readers. */
  int pointer(int block, int field) {
    int target = pages.getInt(block, field);
    VarHandle.acquireFence();
    return target;
  }

  void point(int block, int field, int target) {
    VarHandle.releaseFence();
    pages.setInt(block, field, target);
  }

  private int kind(int block) {
    return pages.getByte(block, KIND);
  }

  int type(int block) {
    return kind(block) & ((1 << TYPE_BITS) - 1);
  }

  int tableId(int block) {
    return (kind(block) & ~ADDITION) >>> TYPE_BITS;
  }

  long row(int block) {
    return pages.getLong(block, ROW);
  }

  long column(Table table, int block) {
    return table.readByRow() ? 0 : pages.getLong(block, COLUMN);
  }

  int before(int block) {
    return pointer(block, BEFORE);
  }

  long version(int block) {
    return Integer.toUnsignedLong(pages.getInt(block, VERSION))
        | (long) pages.getByte(block, VERSION + Integer.BYTES) << Integer.SIZE;
  }

  int below(Table table, int block) {
    return table.readByRow() || (kind(block) & ADDITION) != 0
        ? pointer(block, belowField(table))
        : 0;
  }

  static int belowField(Table table) {
    return table.readByRow() ? BELOW : BEFORE;
  }

  /** The next piece, or 0. */
  int more(int block) {
    return type(block) == SHORT || type(block) == BUCKET ? 0 : pointer(block, MORE);
  }

  /** How many removals and markers a row has been given since it was last one link. */
  int voids(int block) {
    return pages.getShort(block, VOIDS);
  }

  int length(int block) {
    return type(block) == LONG ? pages.getInt(block, LONG_LENGTH) : pages.getShort(block, LENGTH);
  }

  int cellsLength(int block) {
    return type(block) == LONG ? pages.getInt(block, CELLS_LENGTH) : length(block);
  }

  /** Goes back from a key's newest block to the one that a version had, or 0. */
  int asOf(int newest, long version) {
    int block = newest;
    while (block != 0 && version(block) > version) {
      block = before(block);
    }
    return block;
  }

  /** The next in a {@link Batch}. */
  int queuedNext(int block) {
    return pages.getInt(block, QUEUED_NEXT);
  }

  /** Puts a block behind the last of a batch, which is 0 if that is empty. */
  void enqueue(int last, int block) {
    pages.setInt(block, QUEUED_NEXT, 0);
    if (last != 0) {
      pages.setInt(last, QUEUED_NEXT, block);
    }
  }

  /** Frees a block that no reader ever reached, with the pieces after it. */
  void free(int first) {
    for (int block = first; block != 0; ) {
      int more = more(block);
      allocator.free(block);
      block = more;
    }
  }

  void retireWithPieces(int first) {
    for (int block = first; block != 0; block = more(block)) {
      retire(block);
    }
  }

  void retire(int block) {
    retired.add(block);
  }
}
