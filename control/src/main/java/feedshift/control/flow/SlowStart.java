package feedshift.control.flow;

import java.util.ArrayDeque;

/**
 * How many of a backlog's cuts may be unapplied. A weight is only a guess, and a few posts can take
 * seconds. But each of the other side's cuts is small, or its stores have applied it in good time.
 * So a backlog starts with one of them, and earns more as the stores here apply it.
 *
 * <p>A starved node takes long over any step, however small. So only the time beyond that of the
 * smallest step counts. Times are in milliseconds. See journal/backlogs.md.
 */
final class SlowStart {
  private static final double MOST_GROWTH = 4;

  /** When each unapplied cut was admitted. */
  private final ArrayDeque<Long> unapplied = new ArrayDeque<>();

  private int most = Integer.MAX_VALUE;
  private long baseMillis = Integer.MAX_VALUE;

  /** The step that is being timed: when it was admitted, and how many cuts were then unapplied. */
  private long timedAt;

  private int timedCuts;

  void restart() {
    unapplied.clear();
    most = 1;
    timedCuts = 0;
  }

  boolean hasRoom() {
    return unapplied.size() < most;
  }

  void admitted(long now) {
    unapplied.add(now);
    if (timedCuts == 0 || timedAt == now) {
      timedCuts = unapplied.size();
      timedAt = now;
    }
  }

  /** Takes the limit, and word that all that could be in a cut so long ago has been applied. */
  void heard(long lag, long limit, long now) {
    while (!unapplied.isEmpty() && unapplied.getFirst() <= now - lag) {
      unapplied.remove();
    }
    long took = now - timedAt;
    if (timedCuts > 0 && took >= lag) {
      baseMillis = timedCuts == 1 ? took : Math.min(baseMillis, took);
      double growth = Math.min(MOST_GROWTH, (double) limit / Math.max(1, took - baseMillis));
      most = Math.max((int) Math.ceil(growth * timedCuts), growth < 1 ? 1 : most);
      timedCuts = 0;
    }
  }
}
