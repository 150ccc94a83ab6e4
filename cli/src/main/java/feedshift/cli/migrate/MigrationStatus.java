package feedshift.cli.migrate;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.console.ProgressLine;
import feedshift.core.config.Dc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** One data center's answer to {@code GET /v1/admin/migration}, narrowed to the chosen shards. */
record MigrationStatus(JsonNode json, List<Shard> shards) {
  private static final long STALE_MILLIS = 10_000;

  record Shard(
      int number,
      String serving,
      int epoch,
      String state,
      String goal,
      double progress,
      boolean paused,
      boolean relocating,
      String mismatch,
      boolean blocked,
      boolean verifying,
      long verifiedCut,
      long liveRowCopies,
      List<String> absentHolders,
      List<String> unverified,
      String detail) {
    boolean hasMismatch() {
      return !mismatch.isEmpty();
    }

    boolean isIn(String... states) {
      return List.of(states).contains(state);
    }

    /** Control has stopped the cutovers, and this shard waits for the operator. */
    boolean isStopped() {
      return hasGoal("stopped") && isIn("ready");
    }

    boolean hasGoal(String... goals) {
      return List.of(goals).contains(goal);
    }

    /** A pause does not hold up the way back. */
    boolean isHeldByPause() {
      return paused && (!hasGoal("list") || (relocating && isIn("idle"))) && !isIn("rolling_back");
    }

    /** Whether a row copy has yet to follow the cutover. */
    boolean trails() {
      return isIn("moved") && !unverified.isEmpty();
    }

    boolean needsOperator() {
      return blocked || isHeldByPause();
    }

    boolean isWorking() {
      return isIn("backfilling", "verifying", "rolling_back");
    }
  }

  static MigrationStatus of(JsonNode json, BitSet chosen) {
    return of(json, json.path("shards"), chosen);
  }

  private static MigrationStatus of(JsonNode json, JsonNode shards, BitSet chosen) {
    // A second move's source has a part of every shard, so a rebalance waits for it too.
    boolean isSourceRelocating =
        json.at("/reshard/source_shards")
            .valueStream()
            .anyMatch(shard -> shard.path("relocating").asBoolean(false));
    return new MigrationStatus(
        json,
        shards
            .valueStream()
            .map(shard ->
                new Shard(
                    shard.path("shard").asInt(),
                    isSourceServing(json) ? "source" : shard.path("serving").asString(),
                    shard.path("epoch").asInt(),
                    shard.path("state").asString(),
                    shard.path("goal").asString(""),
                    shard.path("progress").asDouble(0),
                    shard.path("paused").asBoolean(false),
                    shard.path("relocating").asBoolean(false) || isSourceRelocating,
                    shard.path("mismatch").asString(""),
                    shard.path("blocked").asBoolean(false),
                    shard.path("verifying").asBoolean(false),
                    shard.path("verified_cut").asLong(0),
                    liveRowCopies(shard),
                    absentHolders(shard),
                    shard
                        .path("unverified")
                        .valueStream()
                        .map(node -> Gateways.printable(node.asString()))
                        .toList(),
                    Gateways.printable(shard.path("detail").asString(""))))
            .filter(shard -> chosen.get(shard.number()))
            .toList());
  }

  /** Whether a second move's source holds the only copies, as after a rollback. */
  boolean hasLoneSource() {
    return json.has("reshard") && areAll("idle");
  }

  /** Whether control would open the move to a row store, if its cluster file had that one. */
  boolean awaitsOpeningOf(int rowStore) {
    return json.at("/reshard/target").asInt(0) < rowStore
        && (hasLoneSource() || areAll("finished"));
  }

  private boolean areAll(String state) {
    return of(json, ShardList.all()).shards.stream().allMatch(shard -> shard.isIn(state));
  }

  /** The same answer, narrowed to the shards of a second move's source. */
  MigrationStatus ofSource() {
    return of(json, json.at("/reshard/source_shards"), ShardList.all());
  }

  private static boolean isSourceServing(JsonNode json) {
    return !json.at("/reshard/serving").equals(json.at("/reshard/target"));
  }

  /** What the store that the move leaves is called. */
  String sourceName() {
    return json.has("reshard") ? "source" : "list";
  }

  private static long liveRowCopies(JsonNode shard) {
    List<JsonNode> rows = shard.path("rows").valueStream().toList();
    return shard.path("live").valueStream().filter(rows::contains).count();
  }

  private static List<String> absentHolders(JsonNode shard) {
    List<JsonNode> live = shard.path("live").valueStream().toList();
    return shard
        .path("holders")
        .valueStream()
        .filter(node -> !live.contains(node))
        .map(node -> Gateways.printable(node.asString()))
        .toList();
  }

  long version() {
    return json.path("version").asLong(0);
  }

  /** Whether the gateway has had no word from control for longer than an election takes. */
  boolean isStale() {
    return json.path("age_ms").asLong(0) > STALE_MILLIS;
  }

  BitSet numbersOf(Predicate<Shard> test) {
    BitSet numbers = new BitSet();
    shards.stream().filter(test).forEach(shard -> numbers.set(shard.number()));
    return numbers;
  }

  /** How many shards are in each state, and how far the move is, or else the replay. */
  String summary() {
    var counts =
        shards.stream()
            .collect(
                Collectors.groupingBy(
                    shard -> shard.state() + (shard.paused() ? " but paused" : ""),
                    TreeMap::new,
                    Collectors.counting()));
    String states =
        counts.entrySet().stream()
            .map(state -> state.getValue() + " " + state.getKey())
            .collect(Collectors.joining(", "));
    int relocating = numbersOf(Shard::relocating).cardinality();
    states += relocating == 0 ? "" : "; " + relocating + " changing nodes";
    int trailing = numbersOf(Shard::trails).cardinality();
    states += trailing == 0 ? "" : "; " + trailing + " with a row copy to follow";
    var replayed =
        shards.stream()
            .filter(shard -> shard.isWorking() || shard.relocating())
            .mapToDouble(Shard::progress)
            .average();
    double left = json.path("seconds_left").asDouble(0);
    double done = json.path("progress").asDouble(replayed.orElse(-1));
    return states
        + (done < 0 ? "" : " (" + (int) (100 * done) + "%)")
        + (left == 0 ? "" : ", about " + PlanTable.duration(left) + " left");
  }

  /** What the starting shards are short of. */
  List<String> shortages() {
    return shards.stream()
        .flatMap(shard -> Arrays.stream(shard.detail().split("; ")))
        .filter(part -> part.matches("(disk|replicas|lag) (is|are) .*"))
        .distinct()
        .toList();
  }

  /** Names the copies that a verification goes without. */
  List<String> absentCopies() {
    return shards.stream()
        .flatMap(shard -> shard.absentHolders().stream())
        .distinct()
        .map(node ->
            "warning: the copies of shards %s on %s are not live, and may not be compared"
                .formatted(
                    ShardList.format(numbersOf(shard -> shard.absentHolders().contains(node))),
                    node))
        .toList();
  }

  /** A table in which shards that look alike share a line. */
  String table(Dc dc) {
    StringBuilder out =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s: %s%n  page p99 %s, ack p99 %s, lag %d ms, pace %.0f%%",
                dc,
                summary(),
                latency("page_p99_ms"),
                latency("ack_p99_ms"),
                json.path("lag_ms").asLong(0),
                100 * json.path("pace").asDouble(1)));
    String heldBy = json.path("pace_held_by").asString("");
    out.append(heldBy.isEmpty() ? "" : " (held by " + heldBy + ")").append('\n');
    int limit = json.path("limit_percent").asInt(100);
    if (limit < 100) {
      out.append("  an operator has limited the pace of backfills to %d%%%n".formatted(limit));
    }
    JsonNode version = json.path("cluster_version");
    if (!version.path("detail").asString("").isEmpty()) {
      out.append(
              Gateways.printable(
                  "  the cluster has version %s, and %s"
                      .formatted(
                          version.path("recorded").asString(), version.path("detail").asString())))
          .append('\n');
    }
    if (isStale()) {
      out.append(
          "  this is %d s OLD, since control does not answer%n"
              .formatted(json.path("age_ms").asLong() / 1000));
    }
    for (String kind : List.of("reads", "writes")) {
      long failed = json.path("requests").path("failed_" + kind).asLong(0);
      if (failed > 0) {
        out.append(
            "  %d of %d %s FAILED in the last 5 s%n"
                .formatted(failed, json.path("requests").path(kind).asLong(0), kind));
      }
    }
    JsonNode reshard = json.path("reshard");
    if (!reshard.isMissingNode()) {
      out.append(
          "  the source is row store %d with %d shards, and the target is row store %d%n"
              .formatted(
                  reshard.path("source").asInt(),
                  reshard.path("source_shards").size(),
                  reshard.path("target").asInt()));
      sourceNotes(reshard).forEach(note -> out.append("  ").append(note).append('\n'));
    }
    listStoreNotes().forEach(note -> out.append("  ").append(note).append('\n'));
    Map<String, BitSet> alike = new LinkedHashMap<>();
    for (Shard shard : shards) {
      String line =
          "%-7s  %5d  %-12s  %s%s%s"
              .formatted(
                  shard.serving(),
                  shard.epoch(),
                  shard.state(),
                  shard.isWorking() ? ProgressLine.bar(shard.progress()) + "  " : "",
                  (shard.paused() ? "paused  " : "")
                      + (shard.hasGoal("ready") ? "held until cutover  " : "")
                      + (shard.trails() && shard.detail().isEmpty()
                          ? "the copy on " + String.join(", ", shard.unverified()) + " follows"
                          : ""),
                  shard.detail());
      alike.computeIfAbsent(line.stripTrailing(), _ -> new BitSet()).set(shard.number());
    }
    int width =
        alike.values().stream()
            .mapToInt(numbers -> ShardList.format(numbers).length())
            .reduce("shards".length(), Math::max);
    BiConsumer<String, String> addLine =
        (numbers, rest) ->
            out.append("  ")
                .append(numbers)
                .repeat(' ', width - numbers.length() + 2)
                .append(rest)
                .append('\n');
    addLine.accept("shards", "serving  epoch  state");
    alike.forEach((line, numbers) -> addLine.accept(ShardList.format(numbers), line));
    return out.toString();
  }

  private static List<String> sourceNotes(JsonNode reshard) {
    Map<String, BitSet> alike = new LinkedHashMap<>();
    for (JsonNode shard : reshard.path("source_shards")) {
      alike
          .computeIfAbsent(Gateways.printable(shard.path("detail").asString("")), _ -> new BitSet())
          .set(shard.path("shard").asInt());
    }
    alike.remove("");
    return alike.entrySet().stream()
        .map(detail ->
            "source shards " + ShardList.format(detail.getValue()) + ": " + detail.getKey())
        .toList();
  }

  private List<String> listStoreNotes() {
    JsonNode lists = json.path("list_store");
    List<String> notes = new ArrayList<>();
    String refusal = Gateways.printable(lists.path("refusal").asString(""));
    double fullness = lists.path("fullness").asDouble(0);
    double kept = lists.path("kept_fullness").asDouble(0);
    if (!refusal.isEmpty()) {
      notes.add("WRITES ARE REFUSED: " + refusal);
    } else if (fullness > 0 && fullness >= kept) {
      notes.add("the list store is %d%% full".formatted((int) (100 * fullness)));
    } else if (kept > 0) {
      notes.add(
          "the list store is %d%% full, and at 100%% gives up the copies of moved shards"
              .formatted((int) (100 * kept)));
    }
    BitSet givenUp = new BitSet();
    lists.path("given_up").forEach(shard -> givenUp.set(shard.asInt()));
    if (!givenUp.isEmpty()) {
      notes.add(
          "NO WAY BACK for shards %s: their list copies do not fit"
              .formatted(ShardList.format(givenUp)));
    }
    return notes;
  }

  private String latency(String field) {
    double millis = json.path(field).asDouble(0);
    return millis == 0 ? "(no traffic)" : String.format(Locale.ROOT, "%.1f ms", millis);
  }
}
