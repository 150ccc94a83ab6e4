package feedshift.store.space;

import feedshift.core.sizing.ListBudget;
import feedshift.liststore.ListStore;
import feedshift.store.copies.ShardReplica;
import java.time.Duration;
import java.util.List;

/**
 * Pauses a list node's steps while removals are about to fill its reserve. A removal takes memory
 * until the compactor has rewritten its feed, and that needs free pages. So steps that went on
 * would starve the compactor, and then stall for seconds.
 *
 * <p>With no new versions, the compactor's garbage is freed at once. Reads go on at the visible
 * cut, and control slows whoever sends the deletes while pauses are needed.
 */
final class CompactionPause {
  /** Long enough to stop bulk writes, and too short to stop live ones. */
  private static final long LONGEST_NANOS = Duration.ofMillis(500).toNanos();

  /** An import doubles its pace several times a second, so it must be slowed well ahead. */
  private static final int SECONDS_AHEAD = 3;

  private final ListBudget budget;
  private boolean isNeeded;
  private boolean isOn;
  private long beganAt;

  /** The copies apply all that has waited before they pause again, so the lag does not add up. */
  private long waitingCut = -1;

  private long takenBytes;
  private double growthPerSecond;
  private long measuredAt;

  CompactionPause(ListBudget budget, long nowNanos) {
    this.budget = budget;
    measuredAt = nowNanos;
  }

  boolean isOn() {
    return isOn;
  }

  /** Whether pauses and steps are taking turns. */
  boolean isNeeded() {
    return isNeeded;
  }

  void update(List<ShardReplica> copies, long newestCut, long nowNanos) {
    measure(copies.stream().mapToLong(copy -> lists(copy).bytesWithVoids()).sum(), nowNanos);
    long voids =
        copies.stream()
            .filter(copy -> copy.isLive)
            .mapToLong(copy -> lists(copy).winnableBytes())
            .sum();
    boolean isWorthIt = voids > budget.reserveBytes() / 32;
    long overflow = copies.isEmpty() ? 0 : lists(copies.getFirst()).pages().overflowLimitBytes();
    // An import that is let go sends its whole window at once, so that needs room first.
    isNeeded =
        isWorthIt
            && takenBytes + SECONDS_AHEAD * growthPerSecond
                > budget.withOverflow(overflow).capacityBytes()
                    + budget.reserveBytes() / (isNeeded ? 8.0 : 4.0);
    if (isOn) {
      isOn = isWorthIt && nowNanos - beganAt < LONGEST_NANOS;
      waitingCut = newestCut;
    } else if (isNeeded
        && copies.stream()
            .allMatch(
                copy -> !copy.isLive || nextCut(copy) >= Math.max(waitingCut, newestCut - 1))) {
      isOn = true;
      beganAt = nowNanos;
    }
  }

  /** Averages the growth over about the last second. */
  private void measure(long bytes, long nowNanos) {
    double kept = StrictMath.exp((measuredAt - nowNanos) / 1e9);
    growthPerSecond = Math.max(0, growthPerSecond * kept + (bytes - takenBytes));
    takenBytes = bytes;
    measuredAt = nowNanos;
  }

  private static long nextCut(ShardReplica copy) {
    return copy.step == null ? copy.appliedCut() : copy.step.target().number();
  }

  private static ListStore lists(ShardReplica copy) {
    return (ListStore) copy.store;
  }
}
