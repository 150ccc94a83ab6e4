package feedshift.consensus.replica;

import feedshift.consensus.group.Group;
import feedshift.consensus.wire.RaftApi;
import feedshift.runtime.Refused;
import java.time.Duration;

/**
 * Finds out whether this member can reach any of the nodes that its group's leader must call, such
 * as the other data center's. In a partition no member can, and then the leader stays.
 */
public final class RouteWatch {
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Counted in calls and not in time, so that a pause of this node is not taken for a cut. */
  private static final int CALLS_BEFORE_CUT_OFF = 6;

  private final Group group;
  private int unanswered;
  private int turn;

  public RouteWatch(Group group) {
    this.group = group;
  }

  public void start(int[] nodes) {
    if (nodes.length > 0) {
      group.loop().every(PERIOD, () -> call(nodes));
    }
  }

  public boolean isCutOff() {
    return unanswered > CALLS_BEFORE_CUT_OFF;
  }

  /** A node of any release refuses a survey from outside its group, which is answer enough. */
  private void call(int[] nodes) {
    unanswered = Math.min(unanswered + 1, CALLS_BEFORE_CUT_OFF + 1);
    turn = (turn + 1) % nodes.length;
    group
        .loop()
        .call(
            nodes[turn],
            RaftApi.SURVEY,
            new RaftApi.Survey(group.id(), 0, true),
            TIMEOUT,
            _ -> unanswered = 0,
            refusal -> {
              if (refusal.reason() == Refused.Reason.NOT_READY) {
                unanswered = 0;
              }
            });
  }
}
