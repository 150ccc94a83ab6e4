package feedshift.gateway.routing;

import java.util.Arrays;
import java.util.List;

/**
 * Divides one kind of request among gateways, by how late each one runs. Every gateway makes this
 * calculation from about the same figures, so their weights fit together.
 *
 * <p>A gateway that is later than the <em>level</em> loses weight with the square of the ratio, so
 * it keeps fewer requests waiting than one at the level does. The level is the lowest at which the
 * weights add up to two thirds of the gateways that are meant for these requests, or to one of two.
 * So no gateway is asked for much more than its usual share. If that level is high, the gateways of
 * the other kind bring it down by taking a share.
 */
final class Weights {
  static final int FULL = 100;

  /** Gateways that are late for at most this share of the time count as equal. */
  static final int ON_TIME_PERCENT = 5;

  /** A smaller share would relieve nobody, and could still set the p99. */
  private static final int LEAST = 5;

  /** Pages are quicker apart from writes, so the kinds mix only for a clear gain. */
  private static final double HELP_FROM_LEVEL = 15;

  private static final double HELP_FROM_RATIO = 1.5;

  private static final double HIGHEST_LEVEL = 150;
  private static final double LEVEL_STEP = 1.02;

  /** One gateway. {@code isMeant} says whether the cluster file means it for these requests. */
  record Member(int latePercent, boolean isReady, boolean isMeant) {
    private double ratioSquared(double level) {
      double ratio = level / Math.max(latePercent, ON_TIME_PERCENT);
      return isReady ? ratio * ratio : 0;
    }
  }

  private Weights() {}

  /** Each member's weight. One must be ready, and the heaviest has {@link #FULL}. */
  static int[] of(List<Member> members) {
    List<Member> meant = members.stream().filter(Member::isMeant).toList();
    int needed = Math.max(1, meant.size() - Math.max(1, meant.size() / 3));
    double alone = level(meant, needed);
    int bestOther =
        members.stream()
            .filter(it -> it.isReady && !it.isMeant)
            .mapToInt(Member::latePercent)
            .min()
            .orElse(Integer.MAX_VALUE);
    boolean needsHelp = alone > HELP_FROM_LEVEL && alone > HELP_FROM_RATIO * bestOther;
    double[] weights =
        needsHelp ? at(level(members, needed), members, true) : at(alone, members, false);
    double heaviest = Arrays.stream(weights).max().orElseThrow();
    return Arrays.stream(weights).mapToInt(it -> (int) Math.round(FULL * it / heaviest)).toArray();
  }

  private static double level(List<Member> members, int needed) {
    double level = ON_TIME_PERCENT;
    while (level < HIGHEST_LEVEL && Arrays.stream(at(level, members, true)).sum() < needed) {
      level *= LEVEL_STEP;
    }
    return level;
  }

  /** The other kind joins as a whole, or all would go to whichever is the least late just now. */
  private static double[] at(double level, List<Member> members, boolean hasHelp) {
    double help = 0;
    for (Member member : members) {
      if (hasHelp && !member.isMeant) {
        help = Math.clamp(member.ratioSquared(level) - 1, help, 1);
      }
    }
    double[] weights = new double[members.size()];
    for (int i = 0; i < weights.length; i++) {
      Member member = members.get(i);
      double weight = Math.min(1, member.ratioSquared(level)) * (member.isMeant ? 1 : help);
      weights[i] = weight * FULL < LEAST ? 0 : weight;
    }
    return weights;
  }
}
