package feedshift.harness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Gives the migration's commands in both data centers, and waits for each to take effect. */
final class Mover {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration NODES_POLL = Duration.ofSeconds(3);
  private static final Duration STALL = Duration.ofMinutes(5);

  /** A trailing copy is given up once its node has been down for this long. */
  private static final Duration ABSENCE = Duration.ofSeconds(30);

  /** A move is in its middle while the shards' mean progress is between these. */
  private static final double EARLIEST_MIDDLE = 0.2;

  private static final double LATEST_MIDDLE = 0.9;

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
    return command("start", startBody(throttle), shard -> serves(shard, "row"));
  }

  /** Whether some row copy has yet to be verified. Earlier releases name no such copies. */
  boolean hasTrailingCopies() {
    return !trailingNodes(admin.shards()).isEmpty();
  }

  /** Waits until every row copy is verified. Returns false if the rest are on lost nodes. */
  boolean awaitTrailingCopies() {
    AtomicLong upAt = new AtomicLong(System.nanoTime());
    Predicate<List<JsonNode>> isOver =
        shards -> {
          Set<String> trailing = trailingNodes(shards);
          if (System.nanoTime() - upAt.get() > NODES_POLL.toNanos() && isAnyUp(trailing)) {
            upAt.set(System.nanoTime());
          }
          return trailing.isEmpty() || System.nanoTime() - upAt.get() > ABSENCE.toNanos();
        };
    return trailingNodes(await("start", admin::shards, isOver)).isEmpty();
  }

  private boolean isAnyUp(Set<String> names) {
    return admin.nodesIfAny().values().stream()
        .anyMatch(node ->
            names.contains(node.path("name").asString()) && node.path("up").asBoolean(true));
  }

  private static Set<String> trailingNodes(List<JsonNode> shards) {
    return shards.stream()
        .flatMap(shard -> shard.path("unverified").valueStream())
        .map(JsonNode::asString)
        .collect(Collectors.toSet());
  }

  /**
   * Returns a data center's progress once it is in the middle of a move. A move that is past its
   * middle first runs to its end, and is rolled back.
   */
  double reachMiddle(int dc, boolean throttle) {
    if (progress(shardsOf(dc)) > LATEST_MIDDLE) {
      move(throttle);
      command("rollback", "{}", shard -> isIn(shard, "idle"));
    }
    admin.migration("start", startBody(throttle));
    // A gateway's status may still show the rollback, whose progress is not the move's.
    Predicate<List<JsonNode>> isInMiddle =
        all ->
            progress(all) >= EARLIEST_MIDDLE
                && all.stream().noneMatch(shard -> isIn(shard, "rolling_back"));
    return progress(await("start", () -> shardsOf(dc), isInMiddle));
  }

  /** Waits until the row store serves all of a data center's shards. */
  void awaitRows(int dc) {
    await("start", () -> shardsOf(dc), all -> all.stream().allMatch(shard -> serves(shard, "row")));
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
    await(verb, admin::shards, shards -> shards.stream().allMatch(done));
    return (System.nanoTime() - started) / 1e9;
  }

  /** Returns the shards as they stand once a command has taken them far enough. */
  private List<JsonNode> await(
      String verb, Supplier<List<JsonNode>> poll, Predicate<List<JsonNode>> done) {
    String before = "";
    long movedAt = System.nanoTime();
    List<JsonNode> shards = poll.get();
    while (!done.test(shards)) {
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
        String detail =
            shards.stream()
                .map(shard -> shard.path("detail").asString(""))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        throw new RunFailed("`" + verb + "` has stalled at " + now + ": " + detail);
      }
      whileWaiting.accept(now);
      Threads.sleep(POLL);
      shards = poll.get();
    }
    return shards;
  }

  private List<JsonNode> shardsOf(int dc) {
    return admin.statuses().get(dc).path("shards").valueStream().toList();
  }

  private static String startBody(boolean throttle) {
    return throttle ? "{}" : "{\"throttle\":false}";
  }

  private static double progress(List<JsonNode> shards) {
    return shards.stream()
        .mapToDouble(shard -> shard.path("progress").asDouble(0))
        .average()
        .orElse(0);
  }

  private static String describe(List<JsonNode> shards) {
    Map<String, Long> states =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    shard -> shard.path("state").asString(), TreeMap::new, Collectors.counting()));
    long unverified = shards.stream().mapToLong(shard -> shard.path("unverified").size()).sum();
    return "shards %s, replays at %.3f%s"
        .formatted(
            states,
            progress(shards),
            unverified == 0 ? "" : ", %d copies unverified".formatted(unverified));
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
