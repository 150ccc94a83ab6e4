package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.RestartProof;
import feedshift.consensus.wire.RaftApi;
import feedshift.consensus.wire.RaftApi.Receipt;
import feedshift.runtime.Refused;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A replica's word to one peer that it ignores the third member, which seems dead. That peer then
 * knows of every promise that the replica makes, so its answer is enough after a restart, whatever
 * the replica's machine has forgotten. The pledge ends with that peer's consent, or lapses a minute
 * after its last answer. It travels in the {@link ReceiptRequests}. See journal/pledges.md.
 */
public final class Pledge {
  /**
   * A member that is only cut off could form a majority with this replica, which a pledge would
   * hold up. So a silent one gets so many requests, a second apart, before it seems dead.
   */
  private static final int MOST_UNANSWERED = 10;

  private static final class Peer {
    int unanswered;

    /** Whether its seat may have moved to a node that this replica has yet to hear of. */
    boolean mayHaveMoved;

    /** Its last receipt since the other peer has seemed dead, and when that came. */
    @Nullable Receipt receipt;

    long answeredAt;

    boolean seemsDead() {
      return unanswered >= MOST_UNANSWERED;
    }
  }

  private final Group group;
  private final RestartProof proof;
  private final int[] members;
  private final Peer[] peers = {new Peer(), new Peer()};
  private long pledgesSent;
  private boolean isInHurry;

  /** Takes over the pledge of the last process. */
  public Pledge(Group group, RestartProof proof) {
    this.group = group;
    this.proof = proof;
    members = group.peers();
    Arrays.stream(members)
        .filter(this::shutsOut)
        .forEach(member -> peer(member).unanswered = MOST_UNANSWERED);
  }

  public boolean shutsOut(int member) {
    return proof.isPledged() && !proof.isPledgedTo(member);
  }

  /** The peer that is not this one. */
  int otherThan(int member) {
    return members[member == members[0] ? 1 : 0];
  }

  private Peer peer(int member) {
    return peers[member == members[0] ? 0 : 1];
  }

  boolean seemsDead(int member) {
    return peer(member).seemsDead();
  }

  /** A replica that stops will form no more majorities, so one failed request is enough for it. */
  void hurry() {
    isInHurry = true;
  }

  void askedBy(int member, RaftApi.AskReceipt asked) {
    peer(member).mayHaveMoved = asked.start() == 0;
  }

  /** Returns whether the member had seemed dead. */
  boolean heardFrom(int member) {
    boolean seemedDead = peer(member).seemsDead();
    peer(member).unanswered = 0;
    peer(otherThan(member)).receipt = null;
    return seemedDead;
  }

  /**
   * Returns whether the member has now begun to seem dead. A connection that ends without a silence
   * before it shows that the process has ended, and its next one will need both peers anyway.
   */
  boolean refusedBy(int member, Refused refusal) {
    Peer peer = peer(member);
    boolean isItselfCutOff = peer.unanswered > 0 && peer(otherThan(member)).unanswered > 0;
    if (peer.seemsDead() || (isItselfCutOff && !isInHurry)) {
      return false;
    }
    boolean hasEnded =
        refusal.reason() == Refused.Reason.UNREACHABLE
            && peer.unanswered == 0
            && !peer.mayHaveMoved;
    peer.unanswered = hasEnded || isInHurry ? MOST_UNANSWERED : peer.unanswered + 1;
    return peer.seemsDead();
  }

  /** The next request to a member. If it has a pledge, the replica is bound from now on. */
  RaftApi.AskReceipt requestTo(int member) {
    Peer peer = peer(member);
    Receipt pledge = shutsOut(member) ? null : peer.receipt;
    if (pledge != null && group.millis() - peer.answeredAt < RestartProof.RECEIPT_MILLIS) {
      pledgesSent++;
      proof.pledgeTo(member, peer.answeredAt + RestartProof.SURELY_LAPSED_MILLIS);
    } else {
      pledge = null;
    }
    boolean ends = proof.isPledgedTo(member) && !peer(otherThan(member)).seemsDead();
    return new RaftApi.AskReceipt(group.id(), proof.start(), proof.stamp(), pledge, ends);
  }

  /** Tells {@link #answered} whether a later request has overtaken the one that it is about. */
  long pledgesSent() {
    return pledgesSent;
  }

  /** Returns whether the member should now be sent a pledge that it lacks. */
  boolean answered(int member, RaftApi.AskReceipt asked, long pledgesBefore, Receipt answer) {
    // A replacement that has yet to join cannot speak for its predecessor, which may run on.
    boolean mayConsent = answer.number() != 0 || !group.hasPredecessor(member);
    if (asked.endsPledge() && pledgesSent == pledgesBefore && mayConsent) {
      proof.endPledge();
    }

    Peer peer = peer(member);
    boolean isWanted = peer(otherThan(member)).seemsDead() && answer.givenAt() != 0;
    peer.receipt = isWanted ? answer : null;
    peer.answeredAt = group.millis();
    Receipt sent = asked.pledge();
    return isWanted
        && !answer.isPledged()
        && !shutsOut(member)
        && (sent == null || sent.number() != answer.number());
  }
}
