package feedshift.consensus;

import feedshift.consensus.RaftApi.Standing;
import feedshift.consensus.RaftApi.Status;
import java.util.List;
import java.util.stream.Stream;

/**
 * The restart rule: what a replica must hold before it enters Raft. Each of its forgotten promises
 * was made to one of the other two, so answers from both, given after the restart, cover them all.
 */
sealed interface RejoinPlan {
  /** The replica must stay out, and ask again. */
  record Wait(String reason) implements RejoinPlan {}

  /** The replica may enter with this term and vote, once its log has reached the source's. */
  record Adopt(Answer source, int term, int vote) implements RejoinPlan {}

  record Answer(int node, Status status) {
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
    Answer best = self;
    int highestTerm = self.status().term();
    boolean mayFound = self.status().mayFound();
    for (Answer peer : peers) {
      best = peer.status().last().isAfter(best.status().last()) ? peer : best;
      highestTerm = Math.max(highestTerm, peer.status().term());
      mayFound |= peer.status().mayFound();
    }
    if (self.status().standing() != Standing.RESTARTED) {
      return new Adopt(best, self.status().term(), ownVote);
    }
    if (peers.size() < 2) {
      return new Wait("its disk may be old, and it needs an answer from both other members");
    }
    if (highestTerm == 0 && !mayFound) {
      return new Wait("no member has any data, and none is marked as part of a new cluster");
    }
    List<Status> blank =
        Stream.concat(Stream.of(self), peers.stream())
            .map(Answer::status)
            .filter(Status::isBlank)
            .toList();
    if (blank.size() >= 2
        && blank.stream().noneMatch(Status::mayFound)
        && best.status().last().index() > 0) {
      return new Wait("two members have lost their disks, and the third may lack saved entries");
    }
    if (peers.stream().noneMatch(peer -> peer.status().standing() == Standing.RESTARTED)) {
      for (Answer peer : peers) {
        if (peer.leads() && peer.status().term() == highestTerm) {
          return new Adopt(peer, highestTerm, peer.node());
        }
      }
    }
    if (patient
        && peers.stream()
            .allMatch(peer -> peer.leads() || peer.status().standing() == Standing.FOLLOWING)) {
      return new Wait("the other members are electing a leader");
    }
    return new Adopt(best, highestTerm + 1, Ballot.NO_VOTE);
  }
}
