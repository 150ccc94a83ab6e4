package feedshift.store;

import feedshift.core.Role;
import feedshift.views.feeds.FanOutLimits;
import java.util.Objects;

/** Has a row copy's replay wait until its disk can take every entry. */
final class RowRoom implements Room {
  private final StoreNode node;
  private final CutHistory cuts;
  private final LogReserve reserve;

  RowRoom(StoreNode node, CutHistory cuts) {
    this.node = node;
    this.cuts = cuts;
    reserve = new LogReserve(node.host(), node.layout());
  }

  @Override
  public FanOutLimits limit(Copy copy, FanOutLimits limits, double progress) {
    if (copy.appliedCut() >= 0) {
      return limits;
    }
    boolean serves =
        Role.servingIn(Objects.requireNonNull(cuts.newest()).epochs()[copy.shard]) == Role.ROW;
    long free = serves ? node.host().disk().freeBytes() : reserve.freeBytes();
    return limits.within(
        free,
        () -> {
          throw new Lacking(
              "disk is short on %s: its copy needs more than the %d MiB that are free"
                  .formatted(node.layout().nameOf(node.host().node()), free >> 20));
        });
  }

  @Override
  public void lacked(Copy copy, RuntimeException lack) {
    copy.holdBack(copy.failures + 1, String.valueOf(lack.getMessage()), node.host().nanoTime());
  }

  @Override
  public boolean holdsBack(Copy copy) {
    return copy.isHeldBack(node.host().nanoTime());
  }
}
