package feedshift.consensus.model;

/**
 * What a replica of the {@link RestartModel} stores.
 *
 * @param shutOut a seat, or nobody
 * @param start the {@link Memory#start} with which it last entered Raft, or 0
 */
record Disk(
    int term, boolean hasVoted, Log log, int shutOut, boolean knowsOfReplacement, int start) {
  static final int NOBODY = -1;
  static final Disk EMPTY = new Disk(0, false, Log.EMPTY, NOBODY, false, 0);

  Disk withBallot(int newTerm, boolean isVoteGiven) {
    return new Disk(newTerm, isVoteGiven, log, shutOut, knowsOfReplacement, start);
  }

  Disk withLog(Log other) {
    return new Disk(term, hasVoted, other, shutOut, knowsOfReplacement, start);
  }

  Disk withShutOut(int seat) {
    return new Disk(term, hasVoted, log, seat, knowsOfReplacement, start);
  }

  Disk knowingOfReplacement() {
    return new Disk(term, hasVoted, log, shutOut, true, start);
  }

  Disk withStart(int number) {
    return new Disk(term, hasVoted, log, shutOut, knowsOfReplacement, number);
  }
}
