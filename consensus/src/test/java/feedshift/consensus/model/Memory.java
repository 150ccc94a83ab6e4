package feedshift.consensus.model;

/**
 * What a machine of the {@link RestartModel} keeps until it reboots.
 *
 * @param start the number that receipts are given to, or 0
 * @param mark the disk at the last promise
 * @param givers for each seat, one more than the machine whose receipt is held, or 0
 */
record Memory(int start, Disk mark, BySeat givers) {
  static final Memory EMPTY = new Memory(0, Disk.EMPTY, BySeat.ZEROS);

  boolean isHeldBy(Disk disk) {
    return disk.log().startsWith(mark.log())
        && (disk.term() > mark.term()
            || (disk.term() == mark.term() && (disk.hasVoted() || !mark.hasVoted())));
  }

  boolean hasReceiptOf(int seat, int machine) {
    return givers.of(seat) == machine + 1;
  }

  Memory withReceiptOf(int seat, int machine) {
    return new Memory(start, mark, givers.with(seat, machine + 1));
  }

  Memory lapsed() {
    return new Memory(start, mark, BySeat.ZEROS);
  }

  Memory withoutReceiptOf(int seat) {
    return new Memory(start, mark, givers.with(seat, 0));
  }
}
