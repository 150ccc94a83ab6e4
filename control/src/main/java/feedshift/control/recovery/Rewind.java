package feedshift.control.recovery;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Decision;
import feedshift.control.ledger.PeerApi;
import feedshift.core.api.DcApi.LogState;
import feedshift.core.api.DcState.Refill;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the cuts back to what the log holds, when this data center is a refill's source. If its log
 * was restored from an earlier copy than control, its cuts name events that neither side can give.
 */
public final class Rewind {
  private static final long UNKNOWN = -1;

  private final Layout layout;
  private final Dc dc;

  /** How far each stream reaches, as the log reports while the data center has stopped. */
  private final long[] reached;

  /** Each partition's last report. Its disks may be changed meanwhile, for shorter ones too. */
  private final @Nullable LogState[] latest;

  public Rewind(Layout layout, Dc dc) {
    this.layout = layout;
    this.dc = dc;
    reached = new long[layout.streams()];
    Arrays.fill(reached, UNKNOWN);
    latest = new LogState[layout.partitions()];
  }

  public void heard(LogState state) {
    latest[state.partition()] = state;
    for (Dc home : Dc.values()) {
      int stream = layout.stream(home, state.partition());
      reached[stream] = Math.max(reached[stream], state.committed().position(home));
    }
  }

  /** What is left of this side's own events, or null until every partition has said. */
  public @Nullable Refill left() {
    return Arrays.stream(reached).anyMatch(position -> position == UNKNOWN)
        ? null
        : new Refill(dc, PeerApi.HomeCut.of(reached, layout, dc).positions());
  }

  /**
   * Whether every partition has last said that it knows of no loss, and has the newest cut's home
   * events.
   */
  public boolean holdsHomeOf(ControlState ledger) {
    long[] cut = ledger.newest().positions();
    return Arrays.stream(latest)
        .allMatch(state ->
            state != null
                && state.loss() == null
                && state.committed().position(dc) >= cut[layout.stream(dc, state.partition())]);
  }

  /** The record that ends the streams where the log does, or null if the cuts hold no more. */
  public @Nullable Decision toLog(ControlState ledger) {
    return to(reached, ledger);
  }

  /** The same for what a refill has kept of one side's streams. */
  public @Nullable Decision toKept(Refill refill, ControlState ledger) {
    long[] ends = ledger.newest().positions().clone();
    System.arraycopy(refill.kept(), 0, ends, layout.stream(refill.dc(), 0), layout.partitions());
    return to(ends, ledger);
  }

  private static @Nullable Decision to(long[] ends, ControlState ledger) {
    long[] positions = ledger.newest().positions();
    List<Long> steps =
        IntStream.range(0, ends.length)
            .mapToObj(stream -> Math.min(0, ends[stream] - positions[stream]))
            .toList();
    Decision back = new Decision(ledger.version() + 1, steps, List.of(), List.of());
    return isMadeBy(back) ? back : null;
  }

  public static boolean isMadeBy(Decision decision) {
    return decision.advance().stream().anyMatch(step -> step < 0);
  }
}
