package feedshift.client;

import java.util.OptionalDouble;

/**
 * A restaurant's undeleted reviews, and the sum of their ratings. Unlike counters, both can fall.
 */
public record Rating(long reviews, long stars) {
  /** From 1 to 5, or empty if there are no reviews. */
  public OptionalDouble average() {
    return reviews == 0 ? OptionalDouble.empty() : OptionalDouble.of((double) stars / reviews);
  }
}
