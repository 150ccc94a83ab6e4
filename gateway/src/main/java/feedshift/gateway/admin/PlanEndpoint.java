package feedshift.gateway.admin;

import feedshift.core.api.PlanApi;
import feedshift.core.config.Role;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.Parameters;
import feedshift.runtime.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code /v1/admin/plan}: what a move would take. */
public record PlanEndpoint(GatewayNode node, Loop loop) {
  public static final List<String> PARAMETERS = List.of("shards", "dc");

  public void plan(Exchange exchange, Parameters parameters) {
    node.status()
        .ask(
            PlanApi.PLAN,
            new PlanApi.Query(shards(parameters.single("shards"))),
            loop,
            plan -> exchange.send(toResponse(plan)),
            refusal ->
                exchange.fail(new Problem(503, "control did not answer: " + refusal.getMessage())));
  }

  private int[] shards(@Nullable String list) {
    int count = node.status().shardCount();
    if (list == null) {
      return IntStream.range(0, count).toArray();
    }
    int[] shards =
        Arrays.stream(list.split(",", -1))
            .mapToInt(word -> word.matches("\\d{1,6}") ? Integer.parseInt(word) : count)
            .toArray();
    if (Arrays.stream(shards).anyMatch(shard -> shard >= count)) {
      throw Problem.invalid("shards", "must list integers from 0 to " + (count - 1));
    }
    return shards;
  }

  private Response toResponse(PlanApi.Plan plan) {
    PlanApi.Stages stages = plan.stages();
    JsonOut json = new JsonOut().beginObject().name("dc").string(node.dc().toString());
    json.name("shards").beginArray();
    Arrays.stream(plan.shards()).forEach(json::number);
    json.endArray().name("seconds").decimal(stages.total()).name("stages").beginObject();
    json.name("fetch").decimal(stages.fetch()).name("build").decimal(stages.build());
    json.name("catch_up").decimal(stages.catchUp()).name("verify").decimal(stages.verify());
    json.name("cutover").decimal(stages.cutOver()).endObject();
    if (plan.listSecondsToFull() >= 0) {
      json.name("list_seconds_to_full").decimal(plan.listSecondsToFull());
    }
    json.name("peaks").beginArray();
    for (PlanApi.Peak peak : plan.peaks()) {
      boolean isList =
          node.layout().knows(peak.node())
              && node.layout().node(peak.node()).roles().contains(Role.LIST);
      json.beginObject().name("node").string(node.layout().nameOf(peak.node()));
      json.name("role")
          .string(isList ? "list" : "row")
          .name("resource")
          .string(isList ? "memory" : "disk");
      json.name("peak_bytes")
          .number(peak.peakBytes())
          .name("room_bytes")
          .number(peak.roomBytes())
          .endObject();
    }
    return Response.json(200, json.endArray().endObject());
  }
}
