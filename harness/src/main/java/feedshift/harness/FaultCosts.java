package feedshift.harness;

import feedshift.harness.Measurements.Metric;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What callers felt of faults: of those that bench played, and of any that it did not know of. */
record FaultCosts(Measurements measurements, long startMs) {
  /** A spell goes on across so many untroubled seconds. */
  private static final int GAP_S = 2;

  /** Each data center's spells of failed calls, or of answers with {@code Feedshift-Behind}. */
  ArrayNode spells(int seconds) {
    ArrayNode spells = Json.MAPPER.createArrayNode();
    for (int from = 0; from < seconds; from++) {
      for (int dc = 0; dc < 2; dc++) {
        if (isTroubled(dc, from, from + 1) && !isTroubled(dc, from - GAP_S - 1, from)) {
          int to = from + 1;
          while (isTroubled(dc, to, to + GAP_S + 1)) {
            to++;
          }
          spells.add(spell(dc, from, to));
        }
      }
    }
    return spells;
  }

  ArrayNode of(List<FaultPlayer.Played> faults) {
    ArrayNode all = Json.MAPPER.createArrayNode();
    for (FaultPlayer.Played played : faults) {
      int from = Measurements.second(played.began());
      int to = Measurements.second(played.settled());
      ObjectNode fault = all.addObject().put("fault", played.fault().name());
      fault.put("move_progress", Report.round(played.progress()));
      fault.put("from_s", from).put("to_s", to);
      fault.put("lasted_s", seconds(played.ended() - played.began()));
      if (played.fault().harm() == PlannedFault.Harm.PARTITION) {
        long caughtUp = Math.max(lastBehind(0, from, to), lastBehind(1, from, to));
        fault.put("catch_up_s", seconds(Math.max(0, caughtUp - played.ended())));
      } else {
        fault.put("node", played.node());
        fault.put("catch_up_s", seconds(played.mended() - played.ended()));
      }
      for (int dc = 0; dc < 2; dc++) {
        addCosts(fault.putObject(Share.DC_NAMES.get(dc)), dc, from, to);
      }
    }
    return all;
  }

  /** One element of {@link #of} in words. */
  static String describeFault(JsonNode fault) {
    return String.format(
        Locale.ROOT,
        "%-14s caught up in %4.1f s. East: %s. West: %s",
        fault.path("fault").asString(),
        fault.path("catch_up_s").asDouble(),
        describeCosts(fault.path("east")),
        describeCosts(fault.path("west")));
  }

  /** One element of {@link #spells} in words. */
  static String describeSpell(JsonNode spell) {
    return "The %s from %d to %d s: %d answers were behind, %s"
        .formatted(
            spell.path("dc").asString(),
            spell.path("from_s").asInt(),
            spell.path("to_s").asInt(),
            spell.path("behind_answers").asLong(),
            describeCosts(spell));
  }

  private static String describeCosts(JsonNode costs) {
    return String.format(
        Locale.ROOT,
        "%d reads failed in %d s and %d writes, writes paused %.0f ms, page p99 %.0f ms",
        costs.path("failed_reads").asLong(),
        costs.path("reads_failed_for_s").asLong(),
        costs.path("failed_writes").asLong(),
        costs.path("write_pause_ms").asDouble(),
        costs.path("page_p99_worst_ms").asDouble());
  }

  private ObjectNode spell(int dc, int from, int to) {
    ObjectNode spell = Json.MAPPER.createObjectNode().put("dc", Share.DC_NAMES.get(dc));
    addCosts(spell.put("from_s", from).put("to_s", to), dc, from, to);
    long lastBehind = lastBehind(dc, from, to);
    if (lastBehind >= 0) {
      spell.put("behind_until_unix_ms", startMs + lastBehind / 1_000_000);
    }
    return spell;
  }

  private void addCosts(ObjectNode costs, int dc, int from, int to) {
    costs.put("failed_reads", failedReads(dc, from, to));
    costs.put(
        "reads_failed_for_s",
        IntStream.range(from, to).filter(at -> failedReads(dc, at, at + 1) > 0).count());
    costs.put("failed_writes", measurements.spread(Metric.FAILED_WRITE, dc, from, to).count());
    costs.put("write_pause_ms", measurements.spread(Metric.ACK, dc, from, to).ms(100));
    costs.put("page_p99_worst_ms", Report.worstWindow(measurements, dc, from, to).p99Ms());
    costs.put("behind_answers", measurements.spread(Metric.BEHIND, dc, from, to).count());
  }

  private boolean isTroubled(int dc, int from, int to) {
    return failedReads(dc, from, to) > 0
        || measurements.spread(Metric.FAILED_WRITE, dc, from, to).count() > 0
        || measurements.spread(Metric.BEHIND, dc, from, to).count() > 0;
  }

  private long failedReads(int dc, int from, int to) {
    return measurements.spread(Metric.PAGE, dc, from, to).failed()
        + measurements.spread(Metric.COUNTER_READ, dc, from, to).failed();
  }

  /** When the last answer of these seconds came that was behind, or -1. */
  private long lastBehind(int dc, int from, int to) {
    for (int second = to - 1; second >= from; second--) {
      Measurements.Spread behind = measurements.spread(Metric.BEHIND, dc, second, second + 1);
      if (behind.count() > 0) {
        return second * 1_000_000_000L + (long) (behind.ms(100) * 1e6);
      }
    }
    return -1;
  }

  private static double seconds(long nanos) {
    return Report.round(nanos / 1e9);
  }
}
