package feedshift.cli;

import feedshift.cli.MigrationStatus.Shard;
import feedshift.core.Dc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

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
    BiConsumer<String, Predicate<Shard>> tell =
        (sentence, test) -> {
          BitSet shards = status.numbersOf(test);
          if (!shards.isEmpty()) {
            lines.add(sentence.replace("SHARDS", ShardList.format(shards)));
          }
        };
    if (status.numbersOf(this::isReached).isEmpty()) {
      lines.add("nothing is freed");
    }
    tell.accept(
        "frees the list copies of shards SHARDS; a rollback must now rebuild them from the log first",
        shard -> isReached(shard) && !isPaused(shard));
    tell.accept(
        "shards SHARDS are paused, and keep their list copies until migrate resume",
        shard -> isReached(shard) && isPaused(shard));
    tell.accept(
        "warning: shards SHARDS have fewer than two live row copies",
        shard -> isReached(shard) && shard.liveRowCopies() < 2);
    tell.accept(
        "shards SHARDS are on the row store, but rolling back; migrate cutover calls that off",
        shard -> shard.serving().equals("row") && shard.isIn("rolling_back"));
    tell.accept(
        "shards SHARDS are on the row store, but keep their list copies while the copies differ",
        shard -> shard.isIn("moved") && shard.hasMismatch());
    tell.accept("shards SHARDS are on the list store", shard -> shard.serving().equals("list"));
    tell.accept(
        "keep the list nodes running: shards SHARDS are not finished",
        shard -> !isReached(shard) || isPaused(shard));
    return lines;
  }

  private static boolean isPaused(Shard shard) {
    return shard.paused() && shard.isIn("moved");
  }

  private boolean isReached(Shard shard) {
    return shard.isIn("finished") || awaits(shard);
  }
}
