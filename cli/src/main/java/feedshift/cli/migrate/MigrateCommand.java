package feedshift.cli.migrate;

import feedshift.cli.cluster.Target;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.cli.console.WaitFlags;
import feedshift.core.config.Dc;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description = "Moves shards from the list store to the row store, and back.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:done",
      "1:a gateway refused, or --wait found the shards not far enough for this step",
      "2:wrong flags or cluster file",
      "3:a data center did not answer",
      "4:with --wait, a shard did not get where the step takes it"
    })
public final class MigrateCommand {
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
      return new Migration(target, target.dcs(dc), shards, json);
    }
  }

  /** The flags of a step that takes time. */
  static final class Wish {
    @Mixin Scope scope = new Scope();
    @Mixin WaitFlags wait = new WaitFlags();
  }

  @Command(description = "Shows where each shard is.")
  void status(
      @Mixin Scope scope,
      @Option(names = "--watch", description = "Repeat every second.") boolean watch)
      throws InterruptedException {
    Migration migration = scope.open();
    Map<Dc, MigrationStatus> statuses = migration.status();
    migration.print(statuses);
    while (watch && migration.hasReachableDc() && !System.out.checkError()) {
      Thread.sleep(1000);
      statuses = migration.status();
      if (!scope.json) {
        System.out.print(ProgressLine.isTerminal() ? "\033[H\033[J" : "\n");
      }
      migration.print(statuses);
    }
    statuses.forEach((dc, status) -> {
      if (status.isStale()) {
        migration.fail(
            dc, new Failure(Failure.UNREACHABLE, "control does not answer, so this status is old"));
      }
    });
    migration.throwIfIncomplete();
  }

  @Command(
      description = "Says how long a move would take, and whether it fits. It changes nothing.")
  void plan(@Mixin Scope scope) throws InterruptedException {
    Migration migration = scope.open();
    migration.plan();
    migration.throwIfIncomplete();
  }

  @Command(description = "Checks disk, replicas and lag, then backfills, verifies and cuts over.")
  void start(
      @Mixin Wish wish,
      @Option(names = "--no-cutover", description = "Hold at ready, until cutover or rollback.")
          boolean noCutover,
      @Option(
              names = "--no-throttle",
              description = "Backfill flat out, whatever it costs live traffic.")
          boolean noThrottle)
      throws InterruptedException {
    run(
        wish,
        "start",
        Map.of("cutover", !noCutover, "throttle", !noThrottle),
        noCutover ? Awaited.START_AND_HOLD : Awaited.START,
        _ -> List.of());
  }

  @Command(description = "Limits the pace of backfills, from now until the next limit.")
  void limit(
      @Mixin Scope scope,
      @Parameters(paramLabel = "PERCENT", description = "From 1 to 100, which lifts the limit.")
          String percent)
      throws InterruptedException {
    if (!percent.matches("(100|[1-9]\\d?)%?")) {
      throw Failure.usage("PERCENT must be a whole number from 1 to 100; to stop, use pause");
    }
    if (scope.shards != null) {
      throw Failure.usage("a limit is for a whole data center, so leave out --shards");
    }
    Migration migration = scope.open();
    migration.limit(Integer.parseInt(percent.replace("%", "")));
    migration.throwIfIncomplete();
  }

  @Command(description = "Holds the backfill where it is.")
  void pause(@Mixin Wish wish) throws InterruptedException {
    run(wish, "pause", Awaited.PAUSE);
  }

  @Command(description = "Goes on after a pause, or after the cutovers stopped.")
  void resume(@Mixin Wish wish) throws InterruptedException {
    run(wish, "resume", Awaited.RESUME);
  }

  @Command(description = "Compares the digests of all live copies at one cut.")
  void verify(@Mixin Wish wish) throws InterruptedException {
    run(wish, "verify", Map.of(), Awaited.VERIFY, MigrationStatus::absentCopies);
  }

  @Command(description = "Hands ready shards to the row store, or calls off a rollback that waits.")
  void cutover(@Mixin Wish wish) throws InterruptedException {
    run(wish, "cutover", Awaited.CUTOVER);
  }

  @Command(description = "Returns shards to the list store, from any state.")
  void rollback(
      @Mixin Wish wish,
      @Option(
              names = "--trust-list",
              description = "Let a list copy serve although the row copies have outvoted it.")
          boolean trustsList)
      throws InterruptedException {
    Map<String, Object> options = trustsList ? Map.of("trust_list", true) : Map.of();
    run(wish, "rollback", options, Awaited.ROLLBACK, _ -> List.of());
  }

  @Command(description = "Frees the list copies of shards that are on the row store.")
  void finish(@Mixin Wish wish) throws InterruptedException {
    run(wish, "finish", Map.of(), Awaited.FINISH, Finish::describe);
  }

  private static void run(Wish wish, String action, Awaited awaited) throws InterruptedException {
    run(wish, action, Map.of(), awaited, _ -> List.of());
  }

  private static void run(
      Wish wish,
      String action,
      Map<String, Object> options,
      Awaited awaited,
      Function<MigrationStatus, List<String>> notes)
      throws InterruptedException {
    Migration migration = wish.scope.open();
    migration
        .run(action, options, awaited, wish.wait)
        .forEach((dc, status) -> notes.apply(status).forEach(note -> Migration.tell(dc, note)));
    migration.throwIfIncomplete();
  }
}
