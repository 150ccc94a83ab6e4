package feedshift.control.move;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Decision;
import feedshift.control.ledger.ReplicaAssignment;
import feedshift.control.ledger.RowStores;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.StoreLedger;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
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
    return shards.stream().allMatch(it -> it.phase() == Phase.FINISHED && it.wish().mayTakeOver())
        || (ledger.source() != null && shards.stream().allMatch(it -> it.phase() == Phase.IDLE));
  }

  public static Decision record(Layout layout, Dc dc, ControlState ledger) {
    Layout target = layout.ofRowStore(layout.newestRowStoreInUse(dc));
    StoreLedger source = ledger.serving();
    long version = ledger.version() + 1;
    int epoch = ledger.shards().stream().mapToInt(Shard::epoch).max().orElseThrow() | 1;
    Shard idle = Shard.FIRST.inEpoch(epoch, 0).changedIn(version);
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
