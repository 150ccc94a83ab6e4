package feedshift.engine;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps whole segments of a store's files in memory, within a budget. Keys are hashed, so the
 * blocks of one table in one run are about equally hot, and there is nothing for a cache of single
 * blocks to learn. A cached segment is verified once, and then read in place.
 */
final class SegmentCache {
  private static final int SLICE_BYTES = 256 << 10;

  private Set<Segment> cached = Set.of();

  private record Part(FileRun file, Table table) {}

  /** Loads and drops segments until the cache fits these files, oldest first. */
  void fit(Store.Cache wanted, List<FileRun> files, Pacer pacer) {
    List<Part> mostWantedFirst = new ArrayList<>();
    addNewestFirst(wanted.whole(), files, mostWantedFirst);
    List<FileRun> oldest = files.subList(0, Math.min(1, files.size()));
    addNewestFirst(wanted.newest(), files.subList(oldest.size(), files.size()), mostWantedFirst);
    addNewestFirst(wanted.newest(), oldest, mostWantedFirst);
    long room = wanted.bytes() - files.stream().mapToLong(FileRun::heapBytes).sum();
    Set<Segment> kept = new HashSet<>();
    List<Runnable> loads = new ArrayList<>();
    for (Part part : mostWantedFirst) {
      RunTable content = part.file().content(part.table());
      for (int i = 0; content != null && i < content.size(); i++) {
        Segment segment = content.segment(i);
        room -= segment.blockBytes();
        if (room >= 0 && kept.add(segment) && segment.memory().length == 0) {
          loads.add(() -> segment.setMemory(load(part.file(), segment, pacer)));
        }
      }
    }
    // Those of replaced files too: a pinned version may keep them alive for minutes.
    cached.stream()
        .filter(segment -> !kept.contains(segment))
        .forEach(segment -> segment.setMemory(RowFile.NO_MEMORY));
    cached = kept;
    loads.forEach(Runnable::run);
  }

  private static void addNewestFirst(List<Table> tables, List<FileRun> files, List<Part> parts) {
    tables.forEach(table -> files.reversed().forEach(file -> parts.add(new Part(file, table))));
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
