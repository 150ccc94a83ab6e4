package feedshift.core.fence;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Revocations;
import feedshift.core.config.Role;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out, on a control node, when all nodes of its data center know the types of events that
 * release 0.10.0 has added. Each of them greets it every few seconds, so it makes no calls.
 */
public final class UpgradeWatch {
  /** What control knows of nodes that the cluster file lists, but that may be gone for good. */
  public record Absences(boolean listStore, boolean otherSide) {}

  private final Layout layout;
  private final Dc dc;

  /** The nodes whose last greeting said that they know the types. */
  private final BitSet upgraded = new BitSet();

  UpgradeWatch(Layout layout, Dc dc) {
    this.layout = layout;
    this.dc = dc;
  }

  void heard(int node, boolean knowsNewEvents) {
    upgraded.set(node, knowsNewEvents);
  }

  /** Adds the record for this data center once it is due, and then also for a side that is gone. */
  Revocations addTo(Revocations held, Absences absences) {
    boolean isDue =
        held.isUpgraded(dc)
            || Stream.of(Role.values())
                .filter(role -> role != Role.LIST || !absences.listStore)
                .flatMapToInt(role ->
                    IntStream.of(layout.nodes(dc, role))
                        .filter(node -> role != Role.LOG || layout.hasLogWork(node)))
                .allMatch(upgraded::get);
    if (!isDue) {
      return held;
    }
    Revocations recorded = held.withUpgraded(dc);
    return absences.otherSide || layout.isAlone(dc) ? recorded.withUpgraded(dc.other()) : recorded;
  }
}
