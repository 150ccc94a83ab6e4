package feedshift.core.api;

import feedshift.core.api.LogApi.Place;
import java.util.stream.IntStream;

/** Arithmetic on arrays that have a position for every stream. */
public final class Positions {
  private Positions() {}

  public static boolean hold(long[] positions, long[] others) {
    return IntStream.range(0, others.length).allMatch(i -> positions[i] >= others[i]);
  }

  public static long[] min(long[] some, long[] others) {
    return IntStream.range(0, some.length).mapToLong(i -> Math.min(some[i], others[i])).toArray();
  }

  public static long[] max(long[] some, long[] others) {
    return IntStream.range(0, some.length).mapToLong(i -> Math.max(some[i], others[i])).toArray();
  }

  /** Raises a partition's two positions to at least a place. */
  public static void raise(long[] positions, int partition, Place place) {
    int west = positions.length / 2 + partition;
    positions[partition] = Math.max(positions[partition], place.east());
    positions[west] = Math.max(positions[west], place.west());
  }
}
