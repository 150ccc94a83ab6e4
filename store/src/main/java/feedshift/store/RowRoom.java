package feedshift.store;

import feedshift.views.feeds.FanOutLimits;

/** Has a row copy's replay wait until its disk can take every entry. */
final class RowRoom implements Room {
  private final StoreNode node;
  private final Copies copies;

  RowRoom(StoreNode node, Copies copies) {
    this.node = node;
    this.copies = copies;
  }

  @Override
  public FanOutLimits limit(Copy copy, FanOutLimits limits) {
    if (copy.appliedCut() >= 0) {
      return limits;
    }
    long free = copies.scratch().freeBytes();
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
