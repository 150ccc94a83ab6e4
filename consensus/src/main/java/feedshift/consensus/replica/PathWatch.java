package feedshift.consensus.replica;

import feedshift.consensus.group.Group;
import feedshift.consensus.wire.RaftApi;
import feedshift.runtime.Refused;
import java.time.Duration;

/**
 * Finds out whether large messages pass between this member and any other. Heartbeats cannot tell,
 * since a machine with a wrong MTU loses only full packets. Nor can commits: control's entries are
 * small, and a member that has given up the lead must learn when it may take it again.
 */
public final class PathWatch {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A late answer counts too, since a path that is only slow is not blocked. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** More than a jumbo frame holds, so that it fills a packet on any network. */
  private static final RaftApi.Padding PADDING = new RaftApi.Padding(new byte[9216]);

  /** Counted in calls and not in time, so that a pause of this node is not taken for a fault. */
  private static final int CALLS_BEFORE_BLOCKED = 4;

  private final Group group;
  private int unanswered;
  private int turn;

  public PathWatch(Group group) {
    this.group = group;
  }

  public void start() {
    group.loop().every(PERIOD, this::call);
  }

  boolean isBlocked() {
    return unanswered > CALLS_BEFORE_BLOCKED;
  }

  /**
   * As a transfer, a call that is stuck holds up none of Raft's messages. A node that is still
   * starting refuses it once it has read it, which is answer enough.
   */
  private void call() {
    int[] peers = group.peers();
    unanswered = Math.min(unanswered + 1, CALLS_BEFORE_BLOCKED + 1);
    turn = (turn + 1) % peers.length;
    group
        .loop()
        .transfer(
            peers[turn],
            RaftApi.ECHO,
            PADDING,
            PATIENCE,
            _ -> unanswered = 0,
            refusal -> {
              if (refusal.reason() == Refused.Reason.NOT_READY) {
                unanswered = 0;
              }
            });
  }
}
