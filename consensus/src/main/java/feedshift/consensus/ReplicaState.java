package feedshift.consensus;

/** The parts of a replica that outlive its stays in Raft. */
record ReplicaState(
    Group group,
    SegmentLog log,
    Ballot ballot,
    Delivery delivery,
    FoundEntries found,
    Fitness fitness,
    RouteWatch route) {
  /** Entries of a term can reach the disk before the ballot does. */
  int term() {
    return Math.max(ballot.term(), log.last().term());
  }
}
