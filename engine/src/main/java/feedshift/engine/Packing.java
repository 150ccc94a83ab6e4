package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.function.Supplier;

/**
 * How a table's cells are made smaller on their way into a row file. Runs in memory are never
 * packed. A packing is part of the stored format, so its table keeps it for good.
 */
public sealed interface Packing {
  /** How far a store packs the cells that it is given, in rising order. */
  enum Level {
    NONE,
    WHOLE,

    /**
     * Values also lose what only saves their readers time, and never changes an answer. Releases
     * before 0.12.0 cannot read them.
     */
    LEAN
  }

  /** Rewrites single values into a form that the table's readers and its merger take as it is. */
  @FunctionalInterface
  non-sealed interface OfValues extends Packing {
    /** Takes a level other than none. */
    ValuePacker newPacker(Level level);
  }

  /**
   * Rewrites whole blocks. A cursor unpacks each, so readers get the very bytes that were added.
   */
  non-sealed interface OfBlocks extends Packing {
    /** A block ends before its values would take more than this, unpacked. */
    int valueBytes();

    /** For the table's blocks in one file. */
    BlockPacker newPacker();

    /** Takes the dictionary of a file's packer. The result is safe on any thread. */
    Supplier<Unpacker> open(ByteReader dictionary);
  }

  /** One thread uses it at a time. */
  @FunctionalInterface
  interface ValuePacker {
    /** Points the reader at the packed value, or leaves it as it is. Good until the next call. */
    void pack(ByteReader value);
  }

  /** One thread uses it at a time. */
  interface BlockPacker {
    /** Packs at least one cell. The first one's row need not be written. */
    void pack(CellList cells, ByteWriter out);

    /** Writes what it takes to unpack all the blocks. It comes after the last of them. */
    default void writeDictionary(ByteWriter out) {}
  }

  /** One thread uses it at a time. */
  @FunctionalInterface
  interface Unpacker {
    /** Adds a block's cells to an empty list. The block's array goes on for 12 bytes or more. */
    void unpack(ByteReader block, long firstRow, CellList cells);
  }
}
