package feedshift.runtime;

/** Guesses which member of a group leads, from the refusals that calls to it get. */
public final class LeaderFinder {
  private final int[] members;
  private int guess;

  public LeaderFinder(int[] members) {
    this.members = members;
  }

  public int leader() {
    return members[guess];
  }

  /** Follows the refusal's hint, or else moves on to the next member. */
  public void refusedBy(int node, Refused refusal) {
    if (node != leader() || refusal.reason() == Refused.Reason.OVERLOADED) {
      return;
    }
    int next = (guess + 1) % members.length;
    for (int i = 0; i < members.length; i++) {
      if (members[i] == refusal.leader() && members[i] != node) {
        next = i;
      }
    }
    guess = next;
  }
}
