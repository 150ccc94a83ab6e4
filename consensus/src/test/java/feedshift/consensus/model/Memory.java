package feedshift.consensus.model;

/**
 * What a machine of the {@link RestartModel} keeps until it reboots.
 *
 * @param start the number that receipts are given to, or 0
 * @param mark the disk at the last promise
 * @param givers for each seat, one more than the machine whose receipt is held, or 0
 * @param pledgedTo the only seat that it listens to, or nobody
 */
record Memory(int start, Disk mark, BySeat givers, int pledgedTo) {
  static final Memory EMPTY = new Memory(0, Disk.EMPTY);

  Memory(int start, Disk mark) {
    this(start, mark, BySeat.ZEROS, Disk.NOBODY);
  }

  Memory withMark(Disk disk) {
    return new Memory(start, disk, givers, pledgedTo);
  }

  Memory withPledgeTo(int seat) {
    return new Memory(start, mark, givers, seat);
  }

  boolean listensTo(int seat) {
    return pledgedTo == Disk.NOBODY || pledgedTo == seat;
  }

  boolean isHeldBy(Disk disk) {
    return disk.log().startsWith(mark.log())
        && (disk.term() > mark.term()
            || (disk.term() == mark.term() && (disk.hasVoted() || !mark.hasVoted())));
  }

  boolean hasReceiptOf(int seat, int machine) {
    return givers.of(seat) == machine + 1;
  }

  Memory withReceiptOf(int seat, int machine) {
    return new Memory(start, mark, givers.with(seat, machine + 1), pledgedTo);
  }

  Memory lapsed() {
    return new Memory(start, mark);
  }

  Memory withoutReceiptOf(int seat) {
    return new Memory(start, mark, givers.with(seat, 0), pledgedTo);
  }
}
