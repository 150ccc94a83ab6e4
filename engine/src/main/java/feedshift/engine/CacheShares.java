package feedshift.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A {@link NodeCache}'s parts by rank, and the level at which they fit. Every part asks for that
 * level again and again, so it is kept until the parts change. The cache's lock guards it.
 */
final class CacheShares {
  /** That of the parts whose file a merge has replaced. */
  private static final int LAST_RANK = HotTable.LAST_RANK + 1;

  private static final double LEVEL_PRECISION = 1e-6;

  long workedOut;

  private final List<Set<CachePart>> byRank =
      Stream.<Set<CachePart>>generate(LinkedHashSet::new).limit(LAST_RANK + 1).toList();
  private final long[] bytesByRank = new long[LAST_RANK + 1];
  private final Map<Long, Double> levelByRoom = new HashMap<>();
  private volatile long wantedBytes;

  Stream<CachePart> parts() {
    return byRank.stream().flatMap(Set::stream);
  }

  /** The size of all parts. It needs no lock. */
  long wantedBytes() {
    return wantedBytes;
  }

  void add(CachePart part) {
    byRank.get(part.rank).add(part);
    changed(part.rank, part.size);
  }

  /** False if it was not here. */
  boolean remove(CachePart part) {
    boolean wasHere = byRank.get(part.rank).remove(part);
    if (wasHere) {
      changed(part.rank, -part.size);
    }
    return wasHere;
  }

  void putLast(CachePart part) {
    if (remove(part)) {
      part.rank = LAST_RANK;
      add(part);
    }
  }

  private void changed(int rank, long bytes) {
    bytesByRank[rank] += bytes;
    wantedBytes = Arrays.stream(bytesByRank).sum();
    levelByRoom.clear();
  }

  /** The highest level at which all shares fit the room. */
  double level(long room) {
    return levelByRoom.computeIfAbsent(room, this::findLevel);
  }

  private double findLevel(long room) {
    int rank = 0;
    long left = room;
    while (rank <= LAST_RANK && bytesByRank[rank] <= left) {
      left -= bytesByRank[rank++];
    }
    double fits = rank;
    for (double step = 0.5; rank <= LAST_RANK && step > LEVEL_PRECISION; step /= 2) {
      long bytes = 0;
      for (CachePart part : byRank.get(rank)) {
        bytes += shareOf(part, fits + step);
      }
      fits += bytes <= left ? step : 0;
    }
    return fits;
  }

  /** The parts that take more than their share at a level. */
  List<CachePart> above(double level) {
    List<CachePart> above = new ArrayList<>();
    for (int rank = (int) level; rank <= LAST_RANK; rank++) {
      for (CachePart part : byRank.get(rank)) {
        if (part.taken > 0 && part.taken > shareOf(part, level)) {
          above.add(part);
        }
      }
    }
    return above;
  }

  private long shareOf(CachePart part, double level) {
    workedOut++;
    return part.shareAt(level);
  }
}
