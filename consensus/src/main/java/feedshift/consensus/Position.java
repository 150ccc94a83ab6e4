package feedshift.consensus;

/** The end of a log. A later position holds every committed entry that an earlier one holds. */
record Position(int term, long index) {
  static final Position START = new Position(0, 0);

  static Position of(Entry entry) {
    return new Position(entry.term(), entry.index());
  }

  boolean isAfter(Position other) {
    return term != other.term ? term > other.term : index > other.index;
  }
}
