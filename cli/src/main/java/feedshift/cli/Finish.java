package feedshift.cli;

import feedshift.cli.MigrationStatus.Shard;
import feedshift.core.Dc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What one {@code migrate finish} reaches. Control takes the wish only for shards that the row
 * store serves at that moment, so a shard that moves later would be awaited in vain.
 */
record Finish(Map<Dc, MigrationStatus> before) {
  boolean awaits(Shard shard) {
    MigrationStatus earlier = before.get(shard.dc());
    return shard.isIn("moved")
        && !shard.hasMismatch()
        && earlier != null
        && earlier.shards().stream()
            .anyMatch(then -> then.number() == shard.number() && then.epoch() == shard.epoch());
  }

  /** Whether the shard was sent back or is still on its way, and not kept back by the operator. */
  boolean hasMissed(Shard shard) {
    boolean isHeld = shard.isIn("idle") || (shard.isIn("ready") && shard.detail().isEmpty());
    return !isReached(shard) && !isHeld;
  }

  List<String> describe(MigrationStatus status) {
    List<String> lines = new ArrayList<>();
    BitSet freed = status.numbersOf(this::isReached);
    lines.add(
        freed.isEmpty()
            ? "nothing is freed, since none of these shards was on the row store"
            : "frees the list copies of shards "
                + ShardList.format(freed)
                + "; a rollback must now rebuild them from the log first");
    BitSet kept = status.numbersOf(shard -> !isReached(shard));
    if (!kept.isEmpty()) {
      lines.add(
          "keep the list nodes running: shards " + ShardList.format(kept) + " are not finished");
    }
    return lines;
  }

  private boolean isReached(Shard shard) {
    return shard.isIn("finished") || awaits(shard);
  }
}
