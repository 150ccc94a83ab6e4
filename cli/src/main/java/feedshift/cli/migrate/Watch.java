package feedshift.cli.migrate;

import feedshift.cli.console.Failure;
import feedshift.cli.migrate.Awaited.Kind;
import feedshift.cli.migrate.Awaited.Outcome;
import feedshift.cli.migrate.MigrationStatus.Shard;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows one command in one data center, until no shard is pending or waiting has become useless.
 */
final class Watch {
  /** For stalls whose cause control does not know. A digest shows no progress for minutes. */
  private static final int PATIENCES_WITHOUT_PROGRESS = 20;

  private record Stage(int shard, String state, int epoch, boolean verifying, boolean relocating) {}

  private final Awaited awaited;
  private final Map<Integer, Shard> askedShards;
  private final Duration patience;

  /** Only a new best counts as progress, so that a shard which goes in circles ends the wait. */
  private final Map<Stage, Double> furthest = new HashMap<>();

  /** Control may mend a mismatch while other shards are still compared. It counts all the same. */
  private final Map<Integer, Shard> differed = new HashMap<>();

  private final boolean watchesSource;

  /** The mismatches that a second move's source had before the command. */
  private final List<String> earlierOfSource;

  private final BitSet differedInSource = new BitSet();
  private MigrationStatus latest;
  private Duration stalled = Duration.ZERO;
  private Duration blocked = Duration.ZERO;

  /** {@code asked} is control's answer to the command. */
  Watch(Awaited awaited, MigrationStatus asked, Duration patience) {
    this.awaited = awaited;
    this.patience = patience;
    watchesSource = awaited == Awaited.VERIFY && asked.hasLoneSource();
    earlierOfSource = asked.ofSource().shards().stream().map(Shard::mismatch).toList();
    latest = watchesSource ? asked.ofSource() : asked;
    askedShards = latest.shards().stream().collect(Collectors.toMap(Shard::number, shard -> shard));
  }

  MigrationStatus latest() {
    return latest;
  }

  void see(MigrationStatus status, Duration sinceLast) {
    // A gateway that cannot reach control gives what it had, which may be from before the command.
    boolean isNews = status.version() >= latest.version();
    if (isNews) {
      latest = watchesSource ? status.ofSource() : status;
    }
    boolean hasAdvanced = false;
    for (Shard shard : latest.shards()) {
      hasAdvanced |= noteProgress(shard.number(), shard);
      if (awaited == Awaited.VERIFY && shard.hasMismatch() && judge(shard).kind() == Kind.MISSED) {
        differed.putIfAbsent(shard.number(), shard);
      }
    }
    boolean isSourceBlocked = false;
    for (Shard shard : latest.ofSource().shards()) {
      if (awaited == Awaited.REBALANCE) {
        hasAdvanced |= noteProgress(~shard.number(), shard);
        isSourceBlocked |= shard.blocked();
      } else if (awaited == Awaited.VERIFY
          && shard.hasMismatch()
          && !earlierOfSource.contains(shard.mismatch())) {
        differedInSource.set(shard.number());
      }
    }
    if (!hasAdvanced) {
      stalled = stalled.plus(sinceLast);
      if (!isNews
          || status.isStale()
          || isSourceBlocked
          || pending().stream().anyMatch(Shard::needsOperator)) {
        blocked = blocked.plus(sinceLast);
      }
    } else {
      stalled = Duration.ZERO;
      blocked = Duration.ZERO;
    }
  }

  private boolean noteProgress(int key, Shard shard) {
    Stage stage =
        new Stage(key, shard.state(), shard.epoch(), shard.verifying(), shard.relocating());
    boolean isFurther = shard.progress() > furthest.getOrDefault(stage, -1.0);
    furthest.merge(stage, shard.progress(), Math::max);
    return isFurther;
  }

  boolean isOver() {
    return pending().isEmpty()
        || blocked.compareTo(patience) >= 0
        || stalled.compareTo(patience.multipliedBy(PATIENCES_WITHOUT_PROGRESS)) >= 0;
  }

  private boolean has(Kind kind) {
    return latest.shards().stream().anyMatch(shard -> judge(shard).kind() == kind);
  }

  /** One sentence for each reason that shards of this kind have. */
  List<String> describe(Kind kind) {
    Map<String, BitSet> alike = new LinkedHashMap<>();
    for (Shard shard : latest.shards()) {
      Outcome outcome = judge(shard);
      if (outcome.kind() == kind) {
        alike.computeIfAbsent(outcome.why(), _ -> new BitSet()).set(shard.number());
      }
    }
    return alike.entrySet().stream()
        .map(why -> "shards " + ShardList.format(why.getValue()) + " " + why.getKey())
        .toList();
  }

  /**
   * Once the wait is over: why it did not succeed, or null. Shards that the operator has named may
   * not be left out.
   */
  @Nullable Failure failure(boolean areNamed) {
    if (has(Kind.PENDING)) {
      return new Failure(
          latest.isStale() ? Failure.UNREACHABLE : Failure.SHARD_FAILED,
          "shards %s are not %s, and have not advanced for %d s%s. The cluster goes on trying"
              .formatted(
                  ShardList.format(latest.numbersOf(this::isPending)),
                  awaited.pastTense,
                  stalled.toSeconds(),
                  holdUp()));
    }
    if (has(Kind.MISSED)) {
      return new Failure(Failure.SHARD_FAILED, String.join("; ", describe(Kind.MISSED)));
    }
    if (!differedInSource.isEmpty()) {
      return new Failure(
          Failure.SHARD_FAILED,
          "the source's shards "
              + ShardList.format(differedInSource)
              + " failed their verification");
    }
    if (!has(Kind.DONE)) {
      return Failure.failed("nothing was " + awaited.pastTense);
    }
    return areNamed && has(Kind.LEFT_OUT)
        ? Failure.failed("not all of the named shards were " + awaited.pastTense)
        : null;
  }

  /** What the first pending shard waits for, as the end of a sentence, or empty. */
  String holdUp() {
    if (latest.isStale()) {
      return ", control does not answer";
    }
    return pending().stream()
        .map(shard -> shard.isHeldByPause() ? "waiting for migrate resume" : shard.detail())
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .map(reason -> ", " + reason)
        .orElse("");
  }

  private List<Shard> pending() {
    return latest.shards().stream().filter(this::isPending).toList();
  }

  private boolean isPending(Shard shard) {
    return judge(shard).kind() == Kind.PENDING;
  }

  private Outcome judge(Shard shard) {
    return awaited.judge(
        differed.getOrDefault(shard.number(), shard),
        askedShards.getOrDefault(shard.number(), shard));
  }
}
