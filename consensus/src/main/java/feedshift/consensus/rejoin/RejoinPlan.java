package feedshift.consensus.rejoin;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.wire.RaftApi.Standing;
import feedshift.consensus.wire.RaftApi.Status;
import java.util.List;
import java.util.stream.Stream;

/**
 * The restart rule: what a replica must hold before it enters Raft. Each of its forgotten promises
 * was made to one of the other two, so answers from both, given after the restart, cover them all.
 */
sealed interface RejoinPlan {
  /** The replica must stay out, and ask again. */
  record Wait(String reason) implements RejoinPlan {}

  /** The same, because its log is of another history. Only an operator knows which is right. */
  record Astray() implements RejoinPlan {}

  /**
   * The replica may enter with this term and vote, once its log has reached the source's.
   *
   * @param lineage the group's, or 0 if no member has one
   */
  record Adopt(Answer source, int term, int vote, long lineage) implements RejoinPlan {}

  /** A member's state, and whether its committed entries differ from the asking replica's. */
  record Answer(int node, Status status, boolean differs) {
    boolean conflictsWith(Status own) {
      return differs || status.isOfOtherLineageThan(own.lineage());
    }

    boolean leads() {
      return status.standing() == Standing.LEADING;
    }
  }

  /**
   * Decides from the replica's own state and its peers' answers.
   *
   * @param patient whether to let two peers that are in Raft finish their election undisturbed
   */
  static RejoinPlan of(Answer self, int ownVote, List<Answer> peers, boolean patient) {
    Status own = self.status();
    if (own.standing() != Standing.RESTARTED) {
      List<Answer> related = peers.stream().filter(peer -> !peer.conflictsWith(own)).toList();
      return amongRelated(self, ownVote, related, patient);
    }
    if (peers.size() < 2) {
      return new Wait("its disk may be old, and it needs an answer from both other members");
    }
    Answer first = withoutForeignLog(peers.getFirst(), own, peers.getLast());
    Answer second = withoutForeignLog(peers.getLast(), own, peers.getFirst());
    if ((first.conflictsWith(own) && second.conflictsWith(own))
        || isUnaccountedFor(own, first.status(), second.status())) {
      return new Astray();
    }
    if (first.conflictsWith(own)
        || second.conflictsWith(own)
        || first.status().isOfOtherLineageThan(second.status().lineage())) {
      return new Wait(
          "the members' logs are of different histories: put back the newest disk of the odd one. If it has that already, keep its data folder and give it an empty one");
    }
    return amongRelated(self, ownVote, List.of(first, second), patient);
  }

  /**
   * A replica whose {@code RestartProof} a peer honours can have forgotten only what it promised to
   * that peer, so that peer will do. A vote for itself stands in for one that it may have given.
   */
  static RejoinPlan withProof(Answer self, int ownVote, Answer peer) {
    Status own = self.status();
    int term = Math.max(own.term(), peer.status().term());
    return new Adopt(
        peer.status().last().isAfter(own.last()) ? peer : self,
        term,
        term == own.term() && ownVote != Ballot.NO_VOTE ? ownVote : self.node(),
        own.lineage());
  }

  /**
   * A member with a foreign log has lost its own, so the other two take it for an empty disk. They
   * do so only if it is outside Raft, and they have a history that they agree on.
   */
  private static Answer withoutForeignLog(Answer peer, Status own, Answer third) {
    Status theirs = peer.status();
    boolean isOutvoted =
        own.lineage() != 0
            && own.lineage() == third.status().lineage()
            && !third.differs()
            && Math.max(own.term(), third.status().term()) > 0
            && theirs.lineage() != own.lineage()
            && theirs.standing() == Standing.RESTARTED
            && (peer.conflictsWith(own) || isUnaccountedFor(theirs, own, third.status()));
    return isOutvoted ? new Answer(peer.node(), Status.OF_EMPTY_DISK, false) : peer;
  }

  /**
   * A committed entry is on two disks, so a log with no lineage cannot be the only one to have it.
   */
  private static boolean isUnaccountedFor(Status member, Status second, Status third) {
    return member.lineage() == 0
        && second.lineage() != 0
        && third.lineage() != 0
        && member.committed() > Math.max(second.last().index(), third.last().index());
  }

  private static RejoinPlan amongRelated(
      Answer self, int ownVote, List<Answer> peers, boolean patient) {
    long lineage = self.status().lineage();
    Answer best = self;
    int highestTerm = self.status().term();
    boolean mayFound = self.status().mayFound();
    for (Answer peer : peers) {
      best = peer.status().last().isAfter(best.status().last()) ? peer : best;
      highestTerm = Math.max(highestTerm, peer.status().term());
      mayFound |= peer.status().mayFound();
      lineage = lineage == 0 ? peer.status().lineage() : lineage;
    }
    if (self.status().standing() != Standing.RESTARTED) {
      return new Adopt(best, self.status().term(), ownVote, lineage);
    }
    if (highestTerm == 0 && !mayFound) {
      return new Wait(
          "no member has any data, and none is marked as part of a new cluster; if the other data center has the data, run feedshift refill");
    }
    List<Status> blank =
        Stream.concat(Stream.of(self), peers.stream())
            .map(Answer::status)
            .filter(Status::isBlank)
            .toList();
    if (blank.size() >= 2
        && blank.stream().noneMatch(Status::mayFound)
        && (best.status().last().index() > 0 || highestTerm > 0)) {
      return new Wait("two members have lost their disks, and the third may lack saved entries");
    }
    if (peers.stream().noneMatch(peer -> peer.status().standing() == Standing.RESTARTED)) {
      for (Answer peer : peers) {
        if (peer.leads() && peer.status().term() == highestTerm) {
          return new Adopt(peer, highestTerm, peer.node(), lineage);
        }
      }
    }
    if (patient
        && peers.stream()
            .allMatch(peer -> peer.leads() || peer.status().standing() == Standing.FOLLOWING)) {
      return new Wait("the other members are electing a leader");
    }
    return new Adopt(best, highestTerm + 1, Ballot.NO_VOTE, lineage);
  }
}
