package feedshift.cli;

import feedshift.core.Dc;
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
  record Shard(
      Dc dc,
      int number,
      String serving,
      int epoch,
      String state,
      double progress,
      boolean paused,
      boolean relocating,
      boolean hasMismatch,
      boolean isHeld,
      long liveRowCopies,
      String detail) {
    boolean isIn(String... states) {
      return List.of(states).contains(state);
    }

    /** Control has stopped the cutovers, and this shard waits for the operator. */
    boolean isStopped() {
      return detail.startsWith("cutovers have stopped");
    }

    boolean isWorking() {
      return isIn("backfilling", "verifying", "rolling_back");
    }
  }

  static MigrationStatus of(Dc dc, JsonNode json, BitSet chosen) {
    return new MigrationStatus(
        json,
        json.path("shards")
            .valueStream()
            .map(shard ->
                new Shard(
                    dc,
                    shard.path("shard").asInt(),
                    shard.path("serving").asString(),
                    shard.path("epoch").asInt(),
                    shard.path("state").asString(),
                    shard.path("progress").asDouble(0),
                    shard.path("paused").asBoolean(false),
                    shard.path("relocating").asBoolean(false),
                    !shard.path("mismatch").asString("").isEmpty(),
                    shard.path("goal").asString("").equals("ready"),
                    liveRowCopies(shard),
                    Gateways.printable(shard.path("detail").asString(""))))
            .filter(shard -> chosen.get(shard.number()))
            .toList());
  }

  private static long liveRowCopies(JsonNode shard) {
    List<JsonNode> rows = shard.path("rows").valueStream().toList();
    return shard.path("live").valueStream().filter(rows::contains).count();
  }

  BitSet numbersOf(Predicate<Shard> test) {
    BitSet numbers = new BitSet();
    shards.stream().filter(test).forEach(shard -> numbers.set(shard.number()));
    return numbers;
  }

  /** How many shards are in each state, and how far the replay is. */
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
    var replayed =
        shards.stream()
            .filter(shard -> shard.isWorking() || shard.relocating())
            .mapToDouble(Shard::progress)
            .average();
    return replayed.isEmpty()
        ? states
        : states + " (" + (int) (100 * replayed.getAsDouble()) + "%)";
  }

  /** What the starting shards are short of. */
  List<String> shortages() {
    return shards.stream()
        .flatMap(shard -> Arrays.stream(shard.detail().split("; ")))
        .filter(part -> part.matches("(disk|replicas|lag) (is|are) .*"))
        .distinct()
        .toList();
  }

  /** Why the first waiting shard waits, as the end of a sentence, or empty. */
  String holdUp() {
    return shards.stream()
        .map(shard ->
            shard.paused() && shard.isWorking() ? "waiting for migrate resume" : shard.detail())
        .filter(reason -> !reason.isEmpty())
        .findFirst()
        .map(reason -> ", " + reason)
        .orElse("");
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
    for (String kind : List.of("reads", "writes")) {
      long failed = json.path("requests").path("failed_" + kind).asLong(0);
      if (failed > 0) {
        out.append(
            "  %d of %d %s FAILED in the last 5 s%n"
                .formatted(failed, json.path("requests").path(kind).asLong(0), kind));
      }
    }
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
                      + (shard.isHeld() ? "held until cutover  " : ""),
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

  private String latency(String field) {
    double millis = json.path(field).asDouble(0);
    return millis == 0 ? "(no traffic)" : String.format(Locale.ROOT, "%.1f ms", millis);
  }
}
