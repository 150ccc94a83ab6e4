package feedshift.consensus.replica;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Group;
import feedshift.consensus.segment.SegmentLog;

/** The parts of a replica that outlive its stays in Raft. */
public record ReplicaState(
    Group group,
    SegmentLog log,
    Ballot ballot,
    Delivery delivery,
    FoundEntries found,
    Fitness fitness,
    RouteWatch route,
    RestartProof proof) {
  /** Entries of a term can reach the disk before the ballot does. */
  public int term() {
    return Math.max(ballot.term(), log.last().term());
  }

  /** The vote in that term. */
  public int vote() {
    return term() == ballot.term() ? ballot.vote() : Ballot.NO_VOTE;
  }
}
