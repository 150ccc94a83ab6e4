package feedshift.control;

/**
 * What to do with a shard now.
 *
 * @param next its next state, which may be the same
 * @param waitsFor what holds it up, for operators, or empty
 */
record NextStep(Shard next, String waitsFor) {
  static NextStep to(Shard next) {
    return new NextStep(next, "");
  }
}
