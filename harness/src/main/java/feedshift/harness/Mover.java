package feedshift.harness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Gives the migration's commands in both data centers, and waits for each to take effect. */
final class Mover {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration STALL = Duration.ofMinutes(5);

  private final Admin admin;
  private final Progress progress;
  private final Consumer<String> whileWaiting;

  /** Tells {@code whileWaiting} how the shards stand, several times a second. */
  Mover(Admin admin, Progress progress, Consumer<String> whileWaiting) {
    this.admin = admin;
    this.progress = progress;
    this.whileWaiting = whileWaiting;
  }

  /** Returns the seconds from the first command to the last cutover. */
  double move(boolean throttle) {
    return command(
        "start", throttle ? "{}" : "{\"throttle\":false}", shard -> serves(shard, "row"));
  }

  /** Returns the seconds until the list store serves every shard. */
  double rollBack() {
    return command("rollback", "{}", shard -> serves(shard, "list"));
  }

  /** Brings every shard back to where a first move starts. */
  void reset() {
    if (admin.shards().stream().allMatch(shard -> isIn(shard, "idle"))) {
      return;
    }
    if (admin.nodes().values().stream().anyMatch(Mover::isStoppedListNode)) {
      throw new RunFailed("a list node is down; start it, or run earlier rounds with --keep-list");
    }
    progress.say("Rolling back what an earlier run moved");
    command("rollback", "{}", shard -> isIn(shard, "idle"));
  }

  /** Verifies moved shards, which say in their detail that they are at it, or what differs. */
  void verify() {
    command(
        "verify",
        "{}",
        shard -> {
          String detail = shard.path("detail").asString("");
          if (detail.contains(" differs from ")) {
            throw new WrongAnswer("verification", detail);
          }
          return detail.isEmpty();
        });
  }

  void freeLists() {
    command("finish", "{}", shard -> isIn(shard, "finished"));
  }

  /** Leaves the row store alone, with none of its files in the page cache. */
  void finish() {
    freeLists();
    admin.onNodes("stop", roles -> roles.equals(List.of("list")));
    admin.onNodes("evict", roles -> roles.contains("row"));
  }

  /** The home-feed entries that verification counted in one data center. */
  long entries() {
    return admin
        .statuses()
        .getFirst()
        .path("shards")
        .valueStream()
        .mapToLong(shard -> shard.path("entries").asLong(0))
        .sum();
  }

  private double command(String verb, String body, Predicate<JsonNode> done) {
    long started = System.nanoTime();
    admin.migration(verb, body);
    String before = "";
    long movedAt = started;
    for (List<JsonNode> shards = admin.shards();
        !shards.stream().allMatch(done);
        shards = admin.shards()) {
      for (JsonNode shard : shards) {
        if (verb.equals("start") && isIn(shard, "failed")) {
          throw new RunFailed("a shard's move failed: " + shard);
        }
      }
      String now = describe(shards);
      if (!now.equals(before)) {
        before = now;
        movedAt = System.nanoTime();
      } else if (System.nanoTime() - movedAt > STALL.toNanos()) {
        JsonNode first = shards.stream().filter(done.negate()).findFirst().orElseThrow();
        throw new RunFailed(
            "`" + verb + "` has stalled at " + now + ": " + first.path("detail").asString(""));
      }
      whileWaiting.accept(now);
      Threads.sleep(POLL);
    }
    return (System.nanoTime() - started) / 1e9;
  }

  private static String describe(List<JsonNode> shards) {
    Map<String, Long> states =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    shard -> shard.path("state").asString(), TreeMap::new, Collectors.counting()));
    double progress =
        shards.stream()
            .mapToDouble(shard -> shard.path("progress").asDouble(0))
            .average()
            .orElse(0);
    return "shards %s, progress %.3f".formatted(states, progress);
  }

  private static boolean isStoppedListNode(JsonNode node) {
    return !node.path("up").asBoolean(true)
        && node.path("roles").valueStream().anyMatch(role -> role.asString().equals("list"));
  }

  private static boolean serves(JsonNode shard, String store) {
    return shard.path("serving").asString().equals(store);
  }

  private static boolean isIn(JsonNode shard, String state) {
    return shard.path("state").asString().equals(state);
  }
}
