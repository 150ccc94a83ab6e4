package feedshift.cli.migrate;

import feedshift.cli.migrate.MigrationStatus.Shard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Says what a {@code migrate finish} frees, and what it leaves. */
final class Finish {
  private Finish() {}

  static List<String> describe(MigrationStatus status) {
    List<String> lines = new ArrayList<>();
    BiConsumer<String, Predicate<Shard>> tell =
        (sentence, test) -> {
          BitSet shards = status.numbersOf(test);
          if (!shards.isEmpty()) {
            lines.add(
                sentence
                    .replace("SHARDS", ShardList.format(shards))
                    .replace("SOURCE", status.sourceName()));
          }
        };
    if (status.numbersOf(Finish::isReached).isEmpty()) {
      lines.add("nothing is freed");
    }
    tell.accept(
        "frees the SOURCE copies of shards SHARDS; a rollback must now rebuild them from the log first",
        shard -> isReached(shard) && !isPaused(shard));
    tell.accept(
        "shards SHARDS are paused, and keep their SOURCE copies until migrate resume",
        shard -> isReached(shard) && isPaused(shard));
    tell.accept(
        "shards SHARDS keep their SOURCE copies until all their row copies are verified",
        shard -> isReached(shard) && shard.trails());
    tell.accept(
        "warning: shards SHARDS have fewer than two live row copies",
        shard -> isReached(shard) && shard.liveRowCopies() < 2);
    tell.accept(
        "shards SHARDS are on the row store, but rolling back; migrate cutover calls that off",
        shard -> shard.serving().equals("row") && shard.isIn("rolling_back"));
    tell.accept(
        "shards SHARDS are on the row store, but keep their SOURCE copies while the copies differ",
        shard -> shard.isIn("moved") && shard.hasMismatch());
    tell.accept(
        "shards SHARDS are on the SOURCE store",
        shard -> shard.serving().equals(status.sourceName()));
    tell.accept(
        "keep the SOURCE nodes running: shards SHARDS are not finished",
        shard -> !isReached(shard) || isPaused(shard));
    return lines;
  }

  private static boolean isPaused(Shard shard) {
    return shard.paused() && shard.isIn("moved");
  }

  private static boolean isReached(Shard shard) {
    return shard.isIn("finished")
        || (shard.isIn("moved") && shard.hasGoal("finished") && !shard.hasMismatch());
  }
}
