package feedshift.engine;

import feedshift.engine.cache.ReadCache;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills a cache that is still empty with what the first reads will want, so that a copy which
 * starts to serve does not send them all to the disk. What reads bring in then replaces it.
 */
final class Preloader {
  private static final int STEP_BYTES = 256 << 10;

  private final ReadCache cache;
  private final Pacer pacer;
  private long room;

  private Preloader(ReadCache cache, long room, Pacer pacer) {
    this.cache = cache;
    this.room = room;
    this.pacer = pacer;
  }

  /** Loads the wanted tables of these files, which are oldest first: summaries, then blocks. */
  static void load(ReadCache cache, Store.Cache wanted, List<FileRun> files, Pacer pacer) {
    List<FileTable> mostWantedFirst = new ArrayList<>();
    addNewestFirst(wanted.whole(), files, mostWantedFirst);
    List<FileRun> oldest = files.subList(0, Math.min(1, files.size()));
    addNewestFirst(wanted.newest(), files.subList(oldest.size(), files.size()), mostWantedFirst);
    addNewestFirst(wanted.newest(), oldest, mostWantedFirst);
    Preloader preloader = new Preloader(cache, wanted.bytes(), pacer);
    mostWantedFirst.forEach(preloader::loadSummaries);
    mostWantedFirst.forEach(preloader::loadBlocks);
  }

  private static void addNewestFirst(List<Table> tables, List<FileRun> files, List<FileTable> to) {
    for (Table table : tables) {
      for (FileRun file : files.reversed()) {
        FileTable content = file.content(table);
        if (content != null) {
          to.add(content);
        }
      }
    }
  }

  private void loadSummaries(FileTable table) {
    for (int segment = 0; segment < table.directory.size() && hasRoom(); segment++) {
      table.preloadSummary(segment);
      if (segment % (STEP_BYTES / Summary.USUAL_BYTES) == 0) {
        pacer.step();
      }
    }
  }

  private void loadBlocks(FileTable table) {
    if (table.preloadedBytes > 0) {
      room -= table.preloadedBytes;
      return;
    }
    FileCursor cursor = new FileCursor(table);
    long loaded = 0;
    for (int length = 1; length > 0 && hasRoom(); pacer.step()) {
      for (long stop = loaded + STEP_BYTES; length > 0 && loaded < stop && room > 0; ) {
        length = cursor.preloadNextBlock();
        loaded += length;
        room -= length;
      }
      table.preloadedBytes = loaded;
    }
  }

  private boolean hasRoom() {
    return room > 0 && cache.hasRoomToPreload();
  }
}
