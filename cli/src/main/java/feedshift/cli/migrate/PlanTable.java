package feedshift.cli.migrate;

import feedshift.cli.cluster.Gateways;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Puts one data center's answer to {@code GET /v1/admin/plan} into words. */
final class PlanTable {
  private PlanTable() {}

  static String of(JsonNode plan) {
    String dc = Gateways.printable(plan.path("dc").asString(""));
    if (plan.path("shards").isEmpty()) {
      return dc + ": these shards have nothing left to move\n";
    }
    double seconds = plan.path("seconds").asDouble(0);
    StringBuilder out = new StringBuilder();
    out.append(
        "%s: %d shards would move in about %s%n"
            .formatted(dc, plan.path("shards").size(), duration(seconds)));
    out.append(
        plan.path("stages")
            .propertyStream()
            .map(stage ->
                Gateways.printable(stage.getKey()).replace('_', '-')
                    + " "
                    + duration(stage.getValue().asDouble(0)))
            .collect(Collectors.joining(", ", "  ", "\n")));
    for (String role : List.of("row", "list")) {
      plan.path("peaks")
          .valueStream()
          .filter(peak -> peak.path("role").asString("").equals(role))
          .max(Comparator.comparingDouble(PlanTable::share))
          .ifPresent(peak -> out.append(describe(role, peak)));
    }
    if (plan.path("peaks").findValuesAsString("role").stream().noneMatch("list"::equals)) {
      return out.toString();
    }
    double untilFull = plan.path("list_seconds_to_full").asDouble(-1);
    out.append(
        untilFull < 0
            ? "  the list store is not growing\n"
            : "  the list store is full in about %s%s%n"
                .formatted(
                    duration(untilFull), untilFull < seconds ? ", BEFORE the move would end" : ""));
    return out.toString();
  }

  static String duration(double seconds) {
    if (seconds < 300) {
      return (long) Math.ceil(seconds) + " s";
    }
    if (seconds < 3 * 3600) {
      return Math.round(seconds / 60) + " min";
    }
    return seconds < 3 * 86_400
        ? Math.round(seconds / 3600) + " h"
        : Math.round(seconds / 86_400) + " days";
  }

  private static String describe(String role, JsonNode peak) {
    return String.format(
        Locale.ROOT,
        "  %s %s peaks at %,d of %,d MiB, on %s%s%n",
        role,
        Gateways.printable(peak.path("resource").asString("")),
        peak.path("peak_bytes").asLong(0) >> 20,
        peak.path("room_bytes").asLong(0) >> 20,
        Gateways.printable(peak.path("node").asString("")),
        share(peak) > 1 ? ": it does NOT fit" : "");
  }

  private static double share(JsonNode peak) {
    return peak.path("peak_bytes").asDouble(0) / Math.max(1, peak.path("room_bytes").asDouble(0));
  }
}
