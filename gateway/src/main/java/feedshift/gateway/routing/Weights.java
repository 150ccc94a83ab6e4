package feedshift.gateway.routing;

import java.util.List;

/**
 * Divides one kind of request among gateways, by how late each one runs. Every gateway makes this
 * calculation from about the same figures, so their weights fit together.
 *
 * <p>A gateway that is later than the <em>level</em> loses weight with the square of the ratio, so
 * it keeps fewer requests waiting than one at the level does. A gateway of the other kind gains
 * weight once it is less late than the level. The level is the lowest at which the weights add up
 * to two thirds of the gateways that are meant for these requests, or to one of two. So no gateway
 * is asked for much more than its usual share.
 */
final class Weights {
  static final int FULL = 100;

  /** Gateways that are late for at most this share of the time count as equal. */
  static final int ON_TIME_PERCENT = 5;

  /** A smaller share would relieve nobody, and could still set the p99. */
  private static final int LEAST = 5;

  private static final double HIGHEST_LEVEL = 150;
  private static final double LEVEL_STEP = 1.02;

  /** One gateway. {@code isMeant} says whether the cluster file means it for these requests. */
  record Member(int latePercent, boolean isReady, boolean isMeant) {
    private double weightAt(double level) {
      double ratio = level / Math.max(latePercent, ON_TIME_PERCENT);
      double weight = Math.min(1, ratio * ratio - (isMeant ? 0 : 1));
      return isReady && weight * FULL >= LEAST ? weight : 0;
    }
  }

  private Weights() {}

  /** The weight of one of the members, which must be ready. The heaviest has {@link #FULL}. */
  static int of(Member one, List<Member> all) {
    double level = level(all);
    double heaviest = all.stream().mapToDouble(it -> it.weightAt(level)).max().orElseThrow();
    return (int) Math.round(FULL * one.weightAt(level) / heaviest);
  }

  private static double level(List<Member> all) {
    long meant = all.stream().filter(Member::isMeant).count();
    long needed = Math.max(1, meant - Math.max(1, meant / 3));
    double level = ON_TIME_PERCENT;
    while (level < HIGHEST_LEVEL && sumAt(level, all) < needed) {
      level *= LEVEL_STEP;
    }
    return level;
  }

  private static double sumAt(double level, List<Member> all) {
    double sum = 0;
    for (Member member : all) {
      sum += member.weightAt(level);
    }
    return sum;
  }
}
