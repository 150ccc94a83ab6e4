package feedshift.control.move;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Decision;
import feedshift.control.ledger.ReplicaAssignment;
import feedshift.control.ledger.RowStores;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.StoreLedger;
import feedshift.control.views.ViewKeeper;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes the cluster file's newest row store the target of a second move, with idle shards. The move
 * before must be over: finished, or a second move that has been rolled back.
 */
public final class Opening {
  private Opening() {}

  public static boolean isDue(Layout layout, Dc dc, ControlState ledger) {
    if (layout.newestRowStoreInUse(dc) <= ledger.target().rowStore()) {
      return false;
    }
    List<Shard> shards = ledger.shards();
    return lacksFirstStore(layout, dc, ledger)
        || shards.stream().allMatch(it -> it.phase() == Phase.FINISHED && it.wish().mayTakeOver())
        || (ledger.source() != null && shards.stream().allMatch(it -> it.phase() == Phase.IDLE));
  }

  /** Whether the cluster is new, and has the file of one that had left its first row store. */
  private static boolean lacksFirstStore(Layout layout, Dc dc, ControlState ledger) {
    return ledger.version() == 0 && layout.ofRowStore(0).isRetired(dc);
  }

  /** The first record of such a cluster, which starts where that move had ended. */
  private static Decision startOn(Layout target, Layout first, Dc dc) {
    List<Decision.Change> changes =
        IntStream.range(-first.shards(), target.shards())
            .mapToObj(number ->
                new Decision.Change(
                    number,
                    number < 0
                        ? finished(first, dc, ~number).freed()
                        : finished(target, dc, number)))
            .toList();
    List<ViewApi.State> views =
        first.config().views().stream()
            .map(view -> ViewApi.State.fromTheStart(ViewKeeper.newEdition(first, view, 0)))
            .toList();
    return new Decision(
        1,
        Collections.nCopies(first.streams(), 0L),
        changes,
        List.of(),
        null,
        0,
        new RowStores(0, first.sharding(), target.rowStore(), target.sharding()),
        views.isEmpty() ? null : new ViewApi.States(views),
        null,
        null);
  }

  private static Shard finished(Layout store, Dc dc, int number) {
    return Shard.FIRST
        .with(ReplicaAssignment.first(store, dc, number))
        .finishedFromTheStart()
        .changedIn(1);
  }

  public static Decision record(Layout layout, Dc dc, ControlState ledger) {
    Layout target = layout.ofRowStore(layout.newestRowStoreInUse(dc));
    if (lacksFirstStore(layout, dc, ledger)) {
      return startOn(target, layout.ofRowStore(0), dc);
    }
    StoreLedger source = ledger.serving();
    long version = ledger.version() + 1;
    int epoch = ledger.shards().stream().mapToInt(Shard::epoch).max().orElseThrow() | 1;
    boolean isPaused = ledger.shards().stream().anyMatch(it -> it.wish().paused());
    Shard idle =
        Shard.FIRST
            .with(Shard.DesiredState.NONE.pausing(isPaused))
            .inEpoch(epoch, 0)
            .changedIn(version);
    return new Decision(
        version,
        List.of(),
        IntStream.range(0, target.shards())
            .mapToObj(number ->
                new Decision.Change(number, idle.with(ReplicaAssignment.first(target, dc, number))))
            .toList(),
        List.of(),
        null,
        0,
        new RowStores(source.rowStore(), source.sharding(), target.rowStore(), target.sharding()));
  }
}
