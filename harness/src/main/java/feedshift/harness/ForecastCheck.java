package feedshift.harness;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the progress and the time left that one data center showed during a move with what came
 * true. It also notes when each stage ended.
 */
final class ForecastCheck {
  private static final int POINTS = 10;

  private record Sample(double atS, double progress, double leftS) {}

  private final List<Sample> samples = new ArrayList<>();
  private final ObjectNode figures = Json.MAPPER.createObjectNode();

  /** Takes a status, and the seconds since the move began. */
  void see(JsonNode status, double atS) {
    if (figures.has("moved_s")) {
      return;
    }
    List<JsonNode> shards = status.path("shards").valueStream().toList();
    noteEnd("backfilled_s", shards, atS, "idle", "backfilling");
    noteEnd("verified_s", shards, atS, "idle", "backfilling", "verifying");
    noteEnd("moved_s", shards, atS, "idle", "backfilling", "verifying", "ready");
    if (status.has("progress")) {
      samples.add(
          new Sample(
              atS, status.path("progress").asDouble(), status.path("seconds_left").asDouble(0)));
    }
  }

  private void noteEnd(String name, List<JsonNode> shards, double atS, String... earlier) {
    if (!figures.has(name)
        && shards.stream()
            .noneMatch(shard -> List.of(earlier).contains(shard.path("state").asString()))) {
      figures.put(name, Report.round(atS));
    }
  }

  /** The stages' ends, and what was shown at each tenth of the move. */
  ObjectNode figures() {
    ObjectNode all = figures.deepCopy();
    double took = figures.path("moved_s").asDouble(0);
    for (int point = 1; point < POINTS && took > 0; point++) {
      double atS = took * point / POINTS;
      samples.stream()
          .filter(sample -> sample.atS() >= atS)
          .findFirst()
          .ifPresent(sample -> {
            all.withArrayProperty("progress").add(Report.round(sample.progress()));
            all.withArrayProperty("shown_left_s").add(Math.round(sample.leftS()));
            all.withArrayProperty("true_left_s").add(Math.round(took - sample.atS()));
          });
    }
    return all;
  }
}
