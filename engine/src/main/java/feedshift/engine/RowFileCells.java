package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads a row file by itself, with no store or node. It is for tools that search the files. */
public final class RowFileCells {
  private RowFileCells() {}

  /**
   * Passes on what the file has of a table whose blocks it has packed. Any other table's values
   * stand in the file as they are.
   *
   * @throws DamagedData if the file is damaged, or was not finished
   */
  public static void unpack(String name, MemorySegment content, Table table, CellSink out) {
    RowFile.Source file =
        new RowFile.Source(
            name,
            content.byteSize(),
            (position, into, offset, length) ->
                MemorySegment.copy(content, ValueLayout.JAVA_BYTE, position, into, offset, length));
    RowFile.Contents contents = RowFile.read(file);
    boolean isListed = table.id() < contents.directories().length;
    Directory directory = isListed ? contents.directories()[table.id()] : null;
    ByteReader dictionary = isListed ? contents.dictionaries()[table.id()] : null;
    if (directory == null
        || dictionary == null
        || !(table.packing() instanceof Packing.OfBlocks packing)) {
      return;
    }
    Packing.Unpacker unpacker = packing.open(dictionary).get();
    CellList cells = new CellList(packing.valueBytes());
    Summary.Block block = new Summary.Block();
    ByteReader value = new ByteReader();
    for (int segment = 0; segment < directory.size(); segment++) {
      ByteReader stored =
          file.readSealed(directory.summaryPosition(segment), directory.summaryBytes(segment));
      ByteBuffer summary = ByteBuffer.wrap(stored.array()).order(ByteOrder.LITTLE_ENDIAN);
      for (int number = 0; number < directory.blocks(segment); number++) {
        Summary.describe(summary, 0, directory, segment, number, block);
        cells.clear();
        unpacker.unpack(file.readSealed(block.position, block.length), block.firstRow, cells);
        for (int i = 0; i < cells.size(); i++) {
          cells.value(i, value);
          out.add(
              cells.row(i), cells.column(i), value.array(), value.position(), value.remaining());
        }
      }
    }
  }
}
