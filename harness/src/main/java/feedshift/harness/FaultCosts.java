package feedshift.harness;

import feedshift.harness.Measurements.Metric;
import java.util.ArrayList;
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

  /** Times are nanoseconds since the round began. */
  record Outage(long began, long ended) {}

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

  /**
   * The times when a data center was down. One begins with two seconds in which it served no read,
   * and lasts for as long as reads fail.
   */
  List<Outage> outages(int seconds) {
    List<Outage> outages = new ArrayList<>();
    for (int dc = 0; dc < 2; dc++) {
      for (int from = 0; from < seconds; from++) {
        if (servedNothing(dc, from) && servedNothing(dc, from + 1)) {
          int to = from + 2;
          while (failedReads(dc, to, to + GAP_S + 1) > 0) {
            to++;
          }
          // It began at some time in the second before.
          outages.add(
              new Outage(
                  (from - 1) * 1_000_000_000L,
                  Math.max(last(Metric.FAILED_READ_DUE, dc, from, to), (to - 1) * 1_000_000_000L)));
          from = to;
        }
      }
    }
    return outages;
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
        long caughtUp = last(Metric.BEHIND, Measurements.BOTH, from, to);
        fault.put("catch_up_s", seconds(Math.max(0, caughtUp - played.ended())));
      } else {
        fault.put("node", played.node());
        fault.put("catch_up_s", seconds(played.mended() - played.ended()));
      }
      if (played.fault().harm() == PlannedFault.Harm.POWER_CUT) {
        long back = last(Metric.FAILED_READ_DUE, FaultPlayer.DC, from, to);
        fault.put("reads_back_s", seconds(Math.max(0, back - played.ended())));
        long writes = last(Metric.FAILED_WRITE_SENT, FaultPlayer.DC, from, to);
        fault.put("writes_back_s", seconds(Math.max(0, writes - played.ended())));
      } else if (played.fault().harm() == PlannedFault.Harm.ZONE) {
        long lastFailed =
            Math.max(
                last(Metric.FAILED_READ_DUE, Measurements.BOTH, from, to),
                last(Metric.FAILED_WRITE_SENT, Measurements.BOTH, from, to));
        fault.put("last_failed_call_s", seconds(Math.max(0, lastFailed - played.began())));
      }
      ReadFlood.Outcome flood = played.flood();
      if (flood != null) {
        fault.put("best_pages_per_s", Report.round(flood.bestRate()));
        fault.put("offered_pages_per_s", Report.round(flood.offeredRate()));
        fault.put("served_share", Report.round(flood.servedRate() / Math.max(1, flood.bestRate())));
        fault.put("served_p99_ms", Report.round(flood.p99Ms()));
        long back = last(Metric.FAILED_READ_DUE, FaultPlayer.DC, from, to);
        fault.put("reads_back_s", seconds(Math.max(0, back - played.ended())));
      }
      for (int dc = 0; dc < 2; dc++) {
        addCosts(fault.putObject(Share.DC_NAMES.get(dc)), dc, from, to);
      }
    }
    return all;
  }

  /** One element of {@link #of} in words. */
  static String describeFault(JsonNode fault) {
    String own =
        fault.has("served_share")
            ? describeFlood(fault)
            : fault.has("reads_back_s")
                ? " Reads failed until %s s after the start.".formatted(fault.path("reads_back_s"))
                : fault.has("last_failed_call_s")
                    ? " Calls failed until %s s after the loss."
                        .formatted(fault.path("last_failed_call_s"))
                    : "";
    return String.format(
        Locale.ROOT,
        "%-14s caught up in %4.1f s.%s East: %s. West: %s",
        fault.path("fault").asString(),
        fault.path("catch_up_s").asDouble(),
        own,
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

  private static String describeFlood(JsonNode fault) {
    return String.format(
        Locale.ROOT,
        " It served %.0f%% of its best %.0f pages a second, with a p99 of %.0f ms, and reads failed until %.1f s after the end.",
        100 * fault.path("served_share").asDouble(),
        fault.path("best_pages_per_s").asDouble(),
        fault.path("served_p99_ms").asDouble(),
        fault.path("reads_back_s").asDouble());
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
    spell.put("from_unix_ms", startMs + 1000L * from);
    putTime(spell, "behind_until_unix_ms", last(Metric.BEHIND, dc, from, to));
    putTime(spell, "reads_failed_until_unix_ms", last(Metric.FAILED_READ_DUE, dc, from, to));
    // A write that gets no answer was sent some seconds before it counts as failed.
    putTime(
        spell,
        "writes_failed_until_unix_ms",
        last(Metric.FAILED_WRITE_SENT, dc, from - GAP_S - 1, to));
    return spell;
  }

  private void putTime(ObjectNode spell, String key, long nanos) {
    if (nanos >= 0) {
      spell.put(key, startMs + nanos / 1_000_000);
    }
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

  /** When the last sample of these seconds came, or -1. Each says when in its second it did. */
  private long last(Metric metric, int dc, int from, int to) {
    for (int second = to - 1; second >= from; second--) {
      Measurements.Spread samples = measurements.spread(metric, dc, second, second + 1);
      if (samples.count() > 0) {
        return second * 1_000_000_000L + (long) (samples.ms(100) * 1e6);
      }
    }
    return -1;
  }

  private boolean servedNothing(int dc, int second) {
    long reads =
        measurements.spread(Metric.PAGE, dc, second, second + 1).count()
            + measurements.spread(Metric.COUNTER_READ, dc, second, second + 1).count();
    return reads > 0 && failedReads(dc, second, second + 1) == reads;
  }

  private static double seconds(long nanos) {
    return Report.round(nanos / 1e9);
  }
}
