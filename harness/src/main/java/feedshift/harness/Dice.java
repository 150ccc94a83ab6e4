package feedshift.harness;

/** Randomness as a pure function, so that any machine can redraw any choice in any order. */
record Dice(long key) {
  /** An independent set of dice. */
  Dice fork(long purpose) {
    return new Dice(roll(~purpose));
  }

  long roll(long index) {
    long x = key + index * 0x9E3779B97F4A7C15L;
    x = (x ^ (x >>> 30)) * 0xBF58476D1CE4E5B9L;
    x = (x ^ (x >>> 27)) * 0x94D049BB133111EBL;
    return x ^ (x >>> 31);
  }

  /** One of a run's details, from {@code least} to {@code most} inclusive. */
  long between(long index, long least, long most) {
    return least + below(roll(index), most - least + 1);
  }

  /** Uses a roll's high bits, which leaves the low ones for another choice. */
  static long below(long roll, long bound) {
    return Math.unsignedMultiplyHigh(roll, bound);
  }

  /** A number from 0 to 1, from a roll's high bits. */
  static double unit(long roll) {
    return (roll >>> 16) * 0x1.0p-48;
  }

  /** Tells whether a roll's low bits fall in the given percentage. */
  static boolean chance(long roll, int percent) {
    return (roll & 0xFFFF) * 100 < percent * 0x10000L;
  }
}
