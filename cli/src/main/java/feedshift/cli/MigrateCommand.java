package feedshift.cli;

import feedshift.cli.MigrationStatus.Shard;
import feedshift.core.Dc;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "migrate",
    description = "Moves shards from the list store to the row store, and back.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:done",
      "1:a gateway refused",
      "2:wrong flags or cluster file",
      "3:a data center did not answer",
      "4:with --wait, a shard failed, the cutovers stopped, or finish came too early"
    })
final class MigrateCommand {
  /** The flags that every step takes. */
  static final class Scope {
    @Mixin Target target = new Target();

    @Option(names = "--dc", description = "Only this data center: east or west.")
    @Nullable Dc dc;

    @Option(
        names = "--shards",
        paramLabel = "LIST",
        description = "Only these shards, as in 0,3,5-7.")
    @Nullable String shards;

    @Option(names = "--json", description = "Print the status as one line of JSON.")
    boolean json;

    Migration open() {
      int count = target.client().shards();
      BitSet chosen = ShardList.parse(shards == null ? "0-" + (count - 1) : shards, count);
      return new Migration(target, dc == null ? List.of(Dc.values()) : List.of(dc), chosen, json);
    }
  }

  /** The flags of a step that takes time. */
  static final class Wish {
    @Mixin Scope scope = new Scope();

    @Option(
        names = "--wait",
        description = "Follow progress to the end. Ctrl-C stops only the waiting.")
    boolean wait;
  }

  @Command(description = "Shows where each shard is.")
  void status(
      @Mixin Scope scope,
      @Option(names = "--watch", description = "Repeat every second.") boolean watch)
      throws InterruptedException {
    Migration migration = scope.open();
    migration.print(migration.status());
    while (watch && migration.hasReachableDc() && !System.out.checkError()) {
      Thread.sleep(1000);
      Map<Dc, MigrationStatus> statuses = migration.status();
      if (!scope.json) {
        System.out.print(ProgressLine.isTerminal() ? "\033[H\033[J" : "\n");
      }
      migration.print(statuses);
    }
    migration.throwIfIncomplete();
  }

  @Command(description = "Checks disk, replicas and lag, then backfills, verifies and cuts over.")
  void start(
      @Mixin Wish wish,
      @Option(names = "--no-cutover", description = "Stop at ready.") boolean noCutover,
      @Option(
              names = "--no-throttle",
              description = "Backfill flat out, whatever it costs live traffic.")
          boolean noThrottle)
      throws InterruptedException {
    run(
        wish,
        "start",
        Map.of("cutover", !noCutover, "throttle", !noThrottle),
        shard -> isOnRowStore(shard) || (noCutover && shard.isIn("ready")));
  }

  @Command(description = "Holds the backfill where it is.")
  void pause(@Mixin Wish wish) throws InterruptedException {
    run(wish, "pause", Map.of(), shard -> shard.paused() || !shard.isIn("backfilling"));
  }

  @Command(description = "Goes on after a pause, or after the cutovers stopped.")
  void resume(@Mixin Wish wish) throws InterruptedException {
    run(wish, "resume", Map.of(), shard -> !shard.isWorking());
  }

  @Command(description = "Compares the digests of all copies at one cut.")
  void verify(@Mixin Wish wish) throws InterruptedException {
    var statuses =
        run(
            wish,
            "verify",
            Map.of(),
            shard -> !shard.isWorking() && (shard.detail().isEmpty() || shard.hasMismatch()));
    failIfAny(wish, statuses, Shard::hasMismatch, "failed");
    noteIdle(statuses, "verify");
    if (wish.wait
        && statuses.values().stream()
            .flatMap(status -> status.shards().stream())
            .allMatch(shard -> shard.isIn("idle"))) {
      throw Failure.failed("nothing was verified");
    }
  }

  @Command(description = "Hands ready shards to the row store, or calls off a rollback that waits.")
  void cutover(@Mixin Wish wish) throws InterruptedException {
    noteIdle(
        run(wish, "cutover", Map.of(), shard -> isOnRowStore(shard) || shard.isIn("idle")),
        "cut over");
  }

  @Command(description = "Returns shards to the list store, from any state.")
  void rollback(@Mixin Wish wish) throws InterruptedException {
    run(wish, "rollback", Map.of(), shard -> shard.serving().equals("list") && !shard.isWorking());
  }

  @Command(description = "Frees the list copies of shards that are on the row store.")
  void finish(@Mixin Wish wish) throws InterruptedException {
    Migration migration = wish.scope.open();
    Finish finish = new Finish(migration.status());
    Map<Dc, MigrationStatus> statuses =
        run(migration, wish, "finish", Map.of(), shard -> !finish.awaits(shard));
    failIfAny(wish, statuses, Shard::hasMismatch, "failed");
    statuses.forEach((dc, status) ->
        finish.describe(status).forEach(line -> System.err.println(dc + ": " + line)));
    failIfAny(
        wish,
        statuses,
        finish::hasMissed,
        "are between the stores and keep their list copies; repeat finish once they have moved");
  }

  private static void noteIdle(Map<Dc, MigrationStatus> statuses, String step) {
    statuses.forEach((dc, status) -> {
      BitSet idle = status.numbersOf(shard -> shard.isIn("idle"));
      if (!idle.isEmpty()) {
        System.err.printf(
            "%s: shards %s have no row copies to %s; run migrate start first%n",
            dc, ShardList.format(idle), step);
      }
    });
  }

  private static boolean isOnRowStore(Shard shard) {
    return shard.isIn("moved", "finished");
  }

  private static Map<Dc, MigrationStatus> run(
      Wish wish, String action, Map<String, Object> options, Predicate<Shard> arrived)
      throws InterruptedException {
    return run(wish.scope.open(), wish, action, options, arrived);
  }

  private static Map<Dc, MigrationStatus> run(
      Migration migration,
      Wish wish,
      String action,
      Map<String, Object> options,
      Predicate<Shard> arrived)
      throws InterruptedException {
    migration.ask(action, options);
    if (wish.wait && action.equals("start")) {
      migration
          .status()
          .forEach((dc, status) ->
              status.shortages().forEach(shortage -> System.err.println(dc + ": " + shortage)));
    }
    Map<Dc, MigrationStatus> statuses = wish.wait ? migration.await(arrived) : migration.status();
    migration.print(statuses);
    migration.throwIfIncomplete();
    failIfAny(wish, statuses, shard -> shard.isIn("failed"), "failed");
    failIfAny(
        wish,
        statuses,
        shard -> shard.isStopped() && !arrived.test(shard) && !action.equals("verify"),
        "wait for migrate cutover, since the cutovers have stopped");
    return statuses;
  }

  private static void failIfAny(
      Wish wish, Map<Dc, MigrationStatus> statuses, Predicate<Shard> hasFailed, String how) {
    statuses.forEach((dc, status) -> {
      BitSet failed = status.numbersOf(hasFailed);
      if (wish.wait && !failed.isEmpty()) {
        throw new Failure(
            Failure.SHARD_FAILED, dc + ": shards " + ShardList.format(failed) + " " + how);
      }
    });
  }
}
