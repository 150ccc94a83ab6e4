package feedshift.consensus.model;

/** A number under 16 for each seat. */
record BySeat(int packed) {
  static final BySeat ZEROS = new BySeat(0);

  int of(int seat) {
    return (packed >> (4 * seat)) & 15;
  }

  BySeat with(int seat, int number) {
    return new BySeat((packed & ~(15 << (4 * seat))) | (number << (4 * seat)));
  }
}
