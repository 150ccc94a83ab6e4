package feedshift.harness;

/** Draws ranks from 0 with a Zipf skew of 0.9, by inverting the continuous distribution. */
final class Zipf {
  private static final double LOW = StrictMath.pow(0.5, 0.1);

  private final int size;
  private final double span;

  Zipf(int size) {
    this.size = size;
    this.span = StrictMath.pow(size + 0.5, 0.1) - LOW;
  }

  int rank(long roll) {
    double root = LOW + Dice.unit(roll) * span;
    double square = root * root;
    double fourth = square * square;
    return Math.clamp((long) (fourth * fourth * square - 0.5), 0, size - 1);
  }
}
