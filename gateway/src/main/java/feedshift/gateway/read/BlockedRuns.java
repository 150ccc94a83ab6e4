package feedshift.gateway.read;

import feedshift.core.feed.BlockedRun;
import feedshift.core.feed.FeedKey;
import feedshift.runtime.SecretHash;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The long runs of blocked users that one loop's reads have passed, so that the next try goes on
 * where the last one ended. Two checks make a run good at another cut. The viewer's shard says that
 * no block has ended meanwhile, and the list's shard leaves the run out only if it is unchanged.
 */
final class BlockedRuns {
  /** Passing fewer again costs no more than remembering them. */
  static final int SHORTEST_RUN = 256;

  private static final int MOST_RUNS = 8192;

  /**
   * One viewer's way through one feed or list.
   *
   * @param list any value that is equal for all pages of it
   */
  record Walk(long viewer, Object list) {}

  /**
   * The state that a read sees.
   *
   * @param steadyFrom as the viewer's shard has given it at that cut
   */
  record Moment(long era, long cut, long steadyFrom) {}

  private static final class Kept {
    final BlockedRun run;
    final FeedKey last;
    final long era;

    /** Its users are blocked at every cut from the one to the other. */
    final long firstCut;

    long lastCut;

    Kept(BlockedRun run, FeedKey last, Moment found) {
      this.run = run;
      this.last = last;
      era = found.era;
      firstCut = found.cut;
      lastCut = found.cut;
    }

    boolean holdsAt(Moment now) {
      return era == now.era
          && firstCut <= now.cut
          && now.steadyFrom > 0
          && now.steadyFrom <= lastCut + 1;
    }
  }

  private final long salt = SecretHash.forStoredKeys();

  /** Each walk's runs, by their first entries. The least recently used walk comes first. */
  private final SequencedMap<Walk, NavigableMap<FeedKey, Kept>> walks =
      new LinkedHashMap<>(16, 0.75f, true);

  private int size;

  /** The runs that follow a place and still hold, in the list's order. */
  List<BlockedRun> after(Walk walk, FeedKey place, Moment now) {
    NavigableMap<FeedKey, Kept> runs = walks.get(walk);
    if (runs == null) {
      return List.of();
    }
    List<BlockedRun> holding = new ArrayList<>();
    for (Kept kept : runs.tailMap(place, false).values()) {
      if (kept.holdsAt(now)) {
        kept.lastCut = Math.max(kept.lastCut, now.cut);
        holding.add(kept.run);
      }
    }
    return holding;
  }

  /**
   * Remembers the runs in a stretch.
   *
   * @param sent the runs that the store may have left out of it
   * @param isBlocked takes an index of the keys
   */
  void note(
      Walk walk, List<FeedKey> keys, IntPredicate isBlocked, List<BlockedRun> sent, Moment now) {
    int start = 0;
    int nextSent = 0;
    for (int at = 0; at < keys.size(); at++) {
      boolean followsGap = false;
      for (; nextSent < sent.size(); nextSent++) {
        int order = sent.get(nextSent).first().compareTo(keys.get(at));
        if (order > 0) {
          break;
        }
        followsGap |= order < 0;
      }
      if (followsGap || !isBlocked.test(at)) {
        keep(walk, keys.subList(start, at), now);
        start = isBlocked.test(at) ? at : at + 1;
      }
    }
    keep(walk, keys.subList(start, keys.size()), now);
  }

  private void keep(Walk walk, List<FeedKey> keys, Moment now) {
    if (keys.size() < SHORTEST_RUN) {
      return;
    }
    long sum = 0;
    for (FeedKey key : keys) {
      sum += BlockedRun.hash(salt, key.time(), key.id(), key.author());
    }
    FeedKey first = keys.getFirst();
    NavigableMap<FeedKey, Kept> runs = walks.computeIfAbsent(walk, _ -> new TreeMap<>());
    size -= runs.size();
    Map.Entry<FeedKey, Kept> before = runs.lowerEntry(first);
    if (before != null && before.getValue().last.compareTo(first) >= 0) {
      runs.remove(before.getKey());
    }
    runs.subMap(first, true, keys.getLast(), true).clear();
    runs.put(first, new Kept(new BlockedRun(first, keys.size(), salt, sum), keys.getLast(), now));
    size += runs.size();
    while (size > MOST_RUNS) {
      size -= walks.pollFirstEntry().getValue().size();
    }
  }
}
