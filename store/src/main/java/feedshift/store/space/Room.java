package feedshift.store.space;

import feedshift.core.config.Role;
import feedshift.runtime.Pacer;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.views.feeds.FanOutLimits;

/**
 * Keeps a node's copies within its memory or disk. A step that would not fit is stopped before it
 * appends anything, and its copy waits and says why.
 */
public interface Room {
  /** Stops a step. */
  final class Lacking extends RuntimeException {
    private static final long serialVersionUID = 1;

    Lacking(String why) {
      super(why, null, false, false);
    }
  }

  static Room of(StoreNode node, Copies copies, CutHistory cuts) {
    return node.role() == Role.LIST ? new ListRoom(node, copies, cuts) : new RowRoom(node);
  }

  /**
   * What a copy's next build must keep to, which takes it through this part of its cut's events.
   */
  FanOutLimits limit(ShardReplica copy, FanOutLimits limits, double progress);

  /** Whether a copy's build may begin beside those that are running. */
  default boolean mayBuild(ShardReplica copy) {
    return true;
  }

  /** A pacer for a copy's next build, which may stop it. */
  default Pacer guard(ShardReplica copy) {
    return Pacer.NONE;
  }

  /** A copy's step has stopped for lack of room. */
  void lacked(ShardReplica copy, RuntimeException lack);

  boolean holdsBack(ShardReplica copy);

  /** Whether removals come faster than their room is won back, so that their sender must wait. */
  default boolean isClogged() {
    return false;
  }

  /** Lets idle copies give memory back. */
  default void settle(Runnable onDone) {}

  default boolean isSettling() {
    return false;
  }
}
