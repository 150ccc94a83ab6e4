package feedshift.engine;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps whole segments of a store's files in memory, within a budget: the most wanted table first,
 * and its newest runs first. Keys are hashed, so every block of a table is about equally hot, and
 * there is nothing for a cache of single blocks to learn. A cached segment is verified once, and
 * then read in place.
 */
final class SegmentCache {
  private static final int SLICE_BYTES = 256 << 10;

  private final List<Table> tables;
  private final long budget;

  SegmentCache(List<Table> mostWantedFirst, long budget) {
    tables = List.copyOf(mostWantedFirst);
    this.budget = budget;
  }

  /** Loads and drops segments until the cache fits these files, oldest first. */
  void fit(List<FileRun> files, Pacer pacer) {
    long room = budget;
    List<Runnable> loads = new ArrayList<>();
    for (Table table : tables) {
      for (FileRun file : files.reversed()) {
        RunTable content = file.content(table);
        for (int i = 0; content != null && i < content.size(); i++) {
          Segment segment = content.segment(i);
          room -= segment.blockBytes();
          if (room < 0) {
            segment.setMemory(RowFile.NO_MEMORY);
          } else if (segment.memory().length == 0) {
            loads.add(() -> segment.setMemory(load(file, segment, pacer)));
          }
        }
      }
    }
    loads.forEach(Runnable::run);
  }

  private static byte[] load(FileRun file, Segment segment, Pacer pacer) {
    int[] offsets = segment.offsets();
    byte[] bytes = new byte[segment.blockBytes() + BlockWriter.SLACK];
    for (int block = 0, loaded = 0; block < segment.blocks(); block++) {
      while (loaded < offsets[block + 1]) {
        int length = Math.min(SLICE_BYTES, segment.blockBytes() - loaded);
        file.read(segment.position() + loaded, bytes, loaded, length);
        loaded += length;
        pacer.step();
      }
      if (!RowFile.isIntact(bytes, offsets[block], offsets[block + 1] - offsets[block])) {
        throw file.damaged(segment.position() + offsets[block], "a block fails its checksum");
      }
    }
    return bytes;
  }
}
