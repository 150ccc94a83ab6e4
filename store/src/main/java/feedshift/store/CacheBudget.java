package feedshift.store;

import feedshift.core.Cut;
import feedshift.engine.Store;
import feedshift.runtime.Host;
import feedshift.views.PostDirectory;
import java.util.List;

/**
 * How a row node divides its heap. A replay reads the post directory at random and needs room to
 * sort. Once copies are live, that memory goes to the tables that pages read.
 */
final class CacheBudget {
  /** The rest is for memory runs, the relay and the garbage collector. */
  private static final int RESIDENT_PERCENT = 75;

  private static final int STORED_BYTES_PER_EVENT = 40;

  private CacheBudget() {}

  static long directoryDuringReplay(Host host) {
    return host.heapBytes() / 5;
  }

  static long relayDuringReplay(Host host) {
    return host.heapBytes() / 12;
  }

  /**
   * What a backfill's step has left beside the directory, the relay and the live copies' cache, but
   * enough to get on with.
   */
  static long sorting(List<Copy> onNode, Host host) {
    long heap = host.heapBytes();
    long indexes = onNode.getFirst().reader.directory().indexBytes();
    long live =
        onNode.stream().filter(copy -> copy.isLive).mapToLong(copy -> copy.store.bytes()).sum();
    return sorting(heap, indexes, live);
  }

  static long sorting(long heap, long indexBytes, long liveBytes) {
    return Math.max(heap / 12, Math.max(heap / 4, heap * 3 / 5 - indexBytes) - liveBytes);
  }

  static long relayOnceLive(Host host) {
    return host.heapBytes() / 64;
  }

  /** The short ranges that follow the first round look followers up one by one. */
  static void grantForCatchingUp(Copy copy, int copiesOnNode, Host host) {
    copy.store.cache(
        new Store.Cache(
            List.of(copy.reader.tables().follows()),
            List.of(),
            host.heapBytes() / 3 / copiesOnNode));
  }

  static long directoryOnceLive(Host host) {
    return host.heapBytes() / 12;
  }

  /** Gives a live copy its share, which shrinks as the directory's indexes grow. */
  static void grantTo(Copy copy, int copiesOnNode, Host host) {
    PostDirectory directory = copy.reader.directory();
    long tables =
        host.heapBytes() * RESIDENT_PERCENT / 100
            - directoryOnceLive(host)
            - directory.indexBytes();
    copy.store.cache(copy.reader.tables().cache(Math.max(0, tables) / copiesOnNode));
  }

  /** Whether the cache is likely to hold all of so many shards. */
  static boolean holdsAll(Cut cut, int shards, Host host) {
    long bytes = cut.events() * STORED_BYTES_PER_EVENT * shards / cut.epochs().length;
    return bytes <= host.heapBytes() * RESIDENT_PERCENT / 100;
  }
}
