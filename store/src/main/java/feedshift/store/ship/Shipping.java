package feedshift.store.ship;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;

/**
 * Fills an empty row copy of a moved shard from a sibling's files, so that a repair takes no longer
 * as the log grows. The copy then goes on as after a restart: it replays the log from the files'
 * positions. It is verified before it serves. See journal/replay-or-ship.md.
 *
 * <p>Every row node is both a {@link Lender} and a {@link Borrower}.
 */
public final class Shipping {
  /** Below this progress, control expects it to rise, and so can tell a copy that stands still. */
  private static final double PROGRESS_OF_FILES = 0.39;

  private final Lender lender;
  private final Borrower borrower;

  /**
   * Starts to answer siblings.
   *
   * @param pace that of the node's background work, above 0 and up to 1
   * @param onFilled gets each copy that has been opened on a sibling's files
   */
  public Shipping(
      StoreNode node,
      Copies copies,
      CutHistory cuts,
      IntFunction<ShardPlan> plans,
      DoubleSupplier pace,
      Consumer<ShardReplica> onFilled) {
    int self = node.host().node();
    lender =
        new Lender(
            node,
            copies,
            shard -> plans.apply(shard).bars(self),
            new ByteRate(node.host()::nanoTime, pace));
    borrower =
        new Borrower(
            node, copies, cuts, plans, new ByteRate(node.host()::nanoTime, pace), onFilled);
  }

  /**
   * Call after copies are opened, and before any of them advances.
   *
   * @param controlAnsweredAt when control last answered. Siblings are given up only while it does,
   *     since a node that is cut off should not choose a long replay
   */
  public void run(long controlAnsweredAt) {
    lender.sweep();
    borrower.run(controlAnsweredAt);
  }

  /** The progress to report for a copy whose files are arriving, and else 0. */
  public double progress(ShardReplica copy) {
    return PROGRESS_OF_FILES * borrower.progress(copy);
  }
}
