package feedshift.harness;

import java.util.Arrays;

/**
 * Whom each user follows. Followed users fall in 50 classes, and a user's first 50 slots each draw
 * from another class, so they never name the same user twice.
 */
final class FollowGraph {
  static final int SLOTS = 50;
  static final int CELEBRITIES = 4;

  private static final int PERCENT_TO_AUTHORS = 78;
  private static final double SIGMA = 1.2;
  private static final int STEPS = 4096;
  private static final double[] QUANTILES = logNormalQuantiles();

  private final Dice dice;
  private final int actives;
  private final int authorRanks;
  private final int silentRanks;
  private final long celebrityFollows;

  FollowGraph(Scale scale, Dice dice) {
    this.dice = dice;
    actives = scale.actives();
    authorRanks = (actives - CELEBRITIES) / SLOTS;
    silentRanks = (scale.users() - actives) / SLOTS;
    celebrityFollows = CELEBRITIES * Math.round(100_000 * scale.fraction());
  }

  /** Users are numbered by falling popularity, after the celebrities. */
  int followee(int user, long slot) {
    long ofUser = dice.roll(user);
    if (slot == 0
        && user >= CELEBRITIES
        && user < actives
        && Dice.below(ofUser, actives) < celebrityFollows) {
      return (int) ((ofUser & 0xFFFF) % CELEBRITIES);
    }
    int group = (int) (((ofUser & 0xFFFFFF) + slot) % SLOTS);
    long roll = new Dice(ofUser).roll(slot);
    boolean author = Dice.chance(roll, PERCENT_TO_AUTHORS);
    int first = group + (author ? CELEBRITIES : actives);
    int ranks = author ? authorRanks : silentRanks;
    double place = author ? popular(Dice.unit(roll)) : Dice.unit(roll);
    int rank = Math.min(ranks - 1, (int) (place * ranks));
    return first + SLOTS * (first + SLOTS * rank == user ? (rank + 1) % ranks : rank);
  }

  private static double popular(double unit) {
    int step = (int) (unit * STEPS);
    return QUANTILES[step] + (unit * STEPS - step) * (QUANTILES[step + 1] - QUANTILES[step]);
  }

  /** Element i is the share of authors, most popular first, who get i / STEPS of the follows. */
  private static double[] logNormalQuantiles() {
    double[] quantiles = new double[STEPS + 1];
    Arrays.fill(quantiles, 1, STEPS + 1, 1);
    double width = 1e-4;
    double authors = 0;
    double follows = 0;
    int next = 1;
    for (double z = 8; z > -8 && next < STEPS; z -= width) {
      authors += density(z) * width;
      follows += density(z - SIGMA) * width;
      if (follows * STEPS >= next) {
        quantiles[next++] = authors;
      }
    }
    return quantiles;
  }

  private static double density(double z) {
    return StrictMath.exp(-z * z / 2) / Math.sqrt(2 * Math.PI);
  }
}
