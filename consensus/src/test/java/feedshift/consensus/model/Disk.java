package feedshift.consensus.model;

/** What a replica of the {@link RestartModel} stores. {@code shutOut} is a seat, or nobody. */
record Disk(int term, boolean hasVoted, Log log, int shutOut, boolean knowsOfReplacement) {
  static final int NOBODY = -1;
  static final Disk EMPTY = new Disk(0, false, Log.EMPTY, NOBODY, false);

  Disk withBallot(int newTerm, boolean isVoteGiven) {
    return new Disk(newTerm, isVoteGiven, log, shutOut, knowsOfReplacement);
  }

  Disk withLog(Log other) {
    return new Disk(term, hasVoted, other, shutOut, knowsOfReplacement);
  }

  Disk withShutOut(int seat) {
    return new Disk(term, hasVoted, log, seat, knowsOfReplacement);
  }

  Disk knowingOfReplacement() {
    return new Disk(term, hasVoted, log, shutOut, true);
  }
}
