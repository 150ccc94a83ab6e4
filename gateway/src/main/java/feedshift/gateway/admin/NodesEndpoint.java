package feedshift.gateway.admin;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.Countdown;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** {@code /v1/admin/nodes}: the data center's processes. */
public final class NodesEndpoint {
  private static final Duration INFO_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(30);
  private static final NodeApi.Info DOWN = new NodeApi.Info(false, 0, 0, 0, 0, 0, 0, "");

  private final Loop loop;
  private final Layout layout;
  private final Dc dc;

  public NodesEndpoint(GatewayNode node, Loop loop) {
    this.loop = loop;
    layout = node.layout();
    dc = node.dc();
  }

  private int[] members() {
    return IntStream.range(0, layout.config().nodes().size())
        .filter(number -> layout.node(number).dc() == dc)
        .toArray();
  }

  public void list(Exchange exchange) {
    int[] members = members();
    Map<Integer, NodeApi.Info> infos = new HashMap<>();
    Runnable settled =
        new Countdown(
            members.length,
            () -> {
              JsonOut json = new JsonOut().beginObject().name("nodes").beginArray();
              for (int member : members) {
                write(
                    json,
                    layout.node(member),
                    infos.containsKey(member),
                    infos.getOrDefault(member, DOWN));
              }
              json.endArray().name("dcs").beginArray();
              layout.config().dcs().forEach(side -> json.string(side.toString()));
              exchange.send(Response.json(200, json.endArray().endObject()));
            });
    for (int member : members) {
      loop.call(
          member,
          NodeApi.INFO,
          Method.NONE,
          INFO_TIMEOUT,
          info -> {
            infos.put(member, info);
            settled.run();
          },
          _ -> settled.run());
    }
  }

  public void metrics(Exchange exchange, String name) {
    call(exchange, name, NodeApi.METRICS, metrics -> Response.metrics(metrics.text()));
  }

  public void order(Exchange exchange, String name, Method<Method.None, Method.None> order) {
    call(
        exchange,
        name,
        order,
        _ -> Response.json(200, new JsonOut().beginObject().name("name").string(name).endObject()));
  }

  private <R> void call(
      Exchange exchange,
      String name,
      Method<Method.None, R> method,
      Function<R, Response> toResponse) {
    int member =
        Arrays.stream(members())
            .filter(number -> layout.node(number).name().equals(name))
            .findFirst()
            .orElseThrow(() -> new Problem(404, "this data center has no such node"));
    loop.call(
        member,
        method,
        Method.NONE,
        ORDER_TIMEOUT,
        answer -> exchange.send(toResponse.apply(answer)),
        refusal ->
            exchange.fail(new Problem(503, name + " did not answer: " + refusal.getMessage())));
  }

  private void write(JsonOut json, ClusterConfig.Node node, boolean up, NodeApi.Info info) {
    json.beginObject().name("name").string(node.name()).name("roles").beginArray();
    node.roles().forEach(role -> json.string(role.toString()));
    json.endArray().name("up").bool(up).name("ready").bool(info.ready());
    json.name("drained").bool(layout.config().isDrained(node));
    json.name("release").string(info.release());
    json.name("cores").number(node.cores()).name("cpu_ms").number(info.cpuMillis());
    json.name("resident_bytes")
        .number(info.residentBytes())
        .name("disk_bytes")
        .number(info.diskBytes());
    json.name("messages").number(info.messages()).name("network_bytes").number(info.networkBytes());
    json.endObject();
  }
}
