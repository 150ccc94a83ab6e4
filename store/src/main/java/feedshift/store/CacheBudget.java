package feedshift.store;

import feedshift.core.Cut;
import feedshift.engine.Store;
import feedshift.runtime.Host;
import feedshift.views.PostDirectory;
import java.util.Arrays;
import java.util.List;

/**
 * How a row node divides its heap. A replay reads the post directory at random and needs room to
 * sort. Once copies are live, that memory goes to the tables that pages read.
 */
final class CacheBudget {
  /** The rest is for memory runs, the files' indexes and filters, and the garbage collector. */
  private static final int RESIDENT_PERCENT = 63;

  private static final int STORED_BYTES_PER_EVENT = 40;
  private static final int OLD_PERCENT = 86;

  private CacheBudget() {}

  static long directoryDuringReplay(Host host) {
    return host.heapBytes() / 5;
  }

  /** The short ranges that follow the first round look followers up one by one. */
  static void grantForCatchingUp(Copy copy, int copiesOnNode, Host host) {
    copy.store.cache(
        new Store.Cache(
            List.of(copy.reader.tables().follows()),
            List.of(),
            host.heapBytes() / 4 / copiesOnNode));
  }

  /** Gives a copy that has turned live its share. */
  static void grantTo(Copy copy, int copiesOnNode, Host host) {
    PostDirectory directory = copy.reader.directory();
    long directoryCache = host.heapBytes() / 16;
    directory.limitCache(directoryCache);
    long tables =
        host.heapBytes() * RESIDENT_PERCENT / 100 - directoryCache - directory.indexBytes();
    copy.store.cache(copy.reader.tables().cache(Math.max(0, tables) / copiesOnNode));
  }

  /**
   * Where the first range of a backfill ends. If the shards will not fit the cache, it leaves the
   * newest part of the log to a run of its own, so that the posts which pages show can be cached
   * without the old ones.
   */
  static long[] endOfFirstRange(Cut target, int shards, Host host) {
    long bytes = target.events() * STORED_BYTES_PER_EVENT * shards / target.epochs().length;
    return bytes <= host.heapBytes() * RESIDENT_PERCENT / 100
        ? target.positions()
        : Arrays.stream(target.positions()).map(position -> position * OLD_PERCENT / 100).toArray();
  }
}
