package feedshift.harness;

/**
 * How one data center's load changes over a round, as a multiple of its mean. It is the sum of two
 * waves: one that both data centers share, and one that moves load from either to the other.
 */
record Swell(Wave shared, Wave shift) {
  static final Swell NONE = new Swell(new Wave(0, 1, 0), new Wave(0, 1, 0));

  /** No stream gets further ahead of its mean rate than this many seconds. */
  static final long MOST_AHEAD_S = 11;

  record Wave(double height, double periodS, double phase) {
    double at(double seconds) {
      return height * StrictMath.sin(angle(seconds));
    }

    double sumUntil(double seconds) {
      double fall = StrictMath.cos(phase) - StrictMath.cos(angle(seconds));
      return height * fall * periodS / (2 * Math.PI);
    }

    private double angle(double seconds) {
      return phase + 2 * Math.PI * seconds / periodS;
    }
  }

  static Swell of(Plan plan, int dc) {
    if (plan.shape() != Shape.APP) {
      return NONE;
    }
    Dice dice = new Dice(plan.seed()).fork(-2);
    double shift = dice.between(1, 20, 30) / 100.0;
    return new Swell(
        new Wave(dice.between(2, 25, 35) / 100.0, dice.between(3, 20, 40), dice.between(4, 0, 5)),
        new Wave(dc == 0 ? shift : -shift, dice.between(5, 41, 60), dice.between(6, 0, 5)));
  }

  double at(double seconds) {
    return 1 + shared.at(seconds) + shift.at(seconds);
  }

  double peak() {
    return 1 + Math.abs(shared.height) + Math.abs(shift.height);
  }

  /** How far the load has run ahead of its mean by this time, in seconds of the mean load. */
  double aheadAt(double seconds) {
    return peak() == 1 ? 0 : shared.sumUntil(seconds) + shift.sumUntil(seconds);
  }
}
