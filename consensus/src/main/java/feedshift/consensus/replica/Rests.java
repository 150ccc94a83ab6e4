package feedshift.consensus.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * How long each member must rest before this replica offers it the lead. The rest doubles each time
 * that the member loses the lead or fails to take it. The others keep this count, since a member
 * that crashes would forget its own. See journal/a-sick-preferred-leader.md.
 */
public final class Rests {
  private static final long FIRST_MILLIS = Duration.ofSeconds(5).toMillis();

  /** That gives 160 s, in which a term outlasts all that its leader waits for. */
  private static final int MOST_DOUBLINGS = 5;

  private static final long MEMORY_MILLIS = Duration.ofMinutes(10).toMillis();

  private record Failures(int doublings, long lastAt, boolean wasOffer) {}

  private final LongSupplier clockMillis;
  private final Map<Integer, Failures> byMember = new HashMap<>();

  Rests(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  public void lostLead(int member) {
    count(member, false);
  }

  /** The member did not take over in time, and each such try holds the writes up. */
  public void failedToTakeOver(int member) {
    count(member, true);
  }

  public long millisOf(int member) {
    Failures failures = byMember.get(member);
    return FIRST_MILLIS << (failures == null ? 0 : failures.doublings());
  }

  /** Whether the member still rests from an offer that it failed to take. */
  public boolean hasJustFailedToTakeOver(int member) {
    Failures failures = byMember.get(member);
    return failures != null && failures.wasOffer() && ageOf(failures) < millisOf(member);
  }

  private void count(int member, boolean wasOffer) {
    Failures earlier = byMember.get(member);
    int doublings =
        earlier == null || ageOf(earlier) > MEMORY_MILLIS
            ? 0
            : Math.min(earlier.doublings() + 1, MOST_DOUBLINGS);
    byMember.put(member, new Failures(doublings, clockMillis.getAsLong(), wasOffer));
  }

  private long ageOf(Failures failures) {
    return clockMillis.getAsLong() - failures.lastAt();
  }
}
