package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Estimates how much merging all of a store's files would free. A delete is far smaller than what
 * it cancels, so the sizes of runs say nothing about that. This merges a sample of rows instead.
 */
final class Garbage {
  private static final int SAMPLES = 64;

  /** About what a cell's key, and its share of the filter and index, take in a file. */
  private static final int KEY_BYTES = 8;

  private final List<FileRun> files;
  private final FileRun largest;
  private final Pacer pacer;
  private long mergedBytes;

  private Garbage(List<FileRun> files, Pacer pacer) {
    this.files = files;
    this.pacer = pacer;
    largest = files.stream().max(Comparator.comparingLong(FileRun::bytes)).orElseThrow();
  }

  /** The bytes that a merge of these neighbouring files, oldest first, would free. */
  static long estimate(List<Table> tables, List<FileRun> files, Pacer pacer) {
    return new Garbage(files, pacer).estimate(tables);
  }

  /** Samples at even steps through the largest file, so each stands for as many of its bytes. */
  private long estimate(List<Table> tables) {
    long step = Math.ceilDiv(largest.bytes(), SAMPLES);
    long next = step / 2;
    double garbage = 0;
    Summary.Block block = new Summary.Block();
    for (Table table : tables) {
      FileTable content = largest.content(table);
      for (int segment = 0; content != null && segment < content.directory.size(); segment++) {
        long start = content.directory.position(segment);
        int length = content.directory.blockBytes(segment);
        for (; next < start + length; next += step) {
          long blocks = content.directory.blocks(segment);
          content.describe(segment, (int) (Math.max(0, next - start) * blocks / length), block);
          garbage += step * freedPerByte(table, block);
          pacer.step();
        }
      }
    }
    return (long) garbage;
  }

  /** What merging the block's rows frees, for each byte that they have in the largest file. */
  private double freedPerByte(Table table, Summary.Block block) {
    long firstRow = block.firstRow;
    long lastRow = firstRow;
    Cells inBlock = largest.cells(table);
    boolean more = inBlock.seek(firstRow, 0);
    for (long bytes = 0; more && bytes < block.length; more = inBlock.next()) {
      lastRow = inBlock.row();
      bytes += KEY_BYTES + inBlock.value().remaining();
    }
    long apart = 0;
    for (FileRun file : files) {
      apart += mergedBytes(table, List.of(file), firstRow, lastRow);
    }
    return (double) (apart - mergedBytes(table, files, firstRow, lastRow))
        / mergedBytes(table, List.of(largest), firstRow, lastRow);
  }

  private long mergedBytes(Table table, List<FileRun> of, long firstRow, long lastRow) {
    List<Cells> cursors = new ArrayList<>();
    for (FileRun file : of) {
      Cells cells = file.cells(table);
      if (cells.seek(firstRow, 0)) {
        cursors.add(cells);
      }
    }
    mergedBytes = 0;
    TableMerge.merge(table, cursors, lastRow, true, new Scales(table), pacer);
    return mergedBytes;
  }

  /** Packs as a new file would, or a merged row would seem to have grown beside the others. */
  private final class Scales implements CellSink {
    private final Packing.Level level = largest.packingLevel();
    private final Packing.ValuePacker packer;
    private final ByteReader cell = new ByteReader();

    Scales(Table table) {
      packer =
          level != Packing.Level.NONE && table.packing() instanceof Packing.OfValues packing
              ? packing.newPacker(level)
              : _ -> {};
    }

    @Override
    public void add(long row, long column, byte[] value, int offset, int length) {
      packer.pack(cell.wrap(value, offset, length));
      mergedBytes += KEY_BYTES + cell.remaining();
    }

    @Override
    public Packing.Level packingOfValues() {
      return level;
    }
  }
}
