package feedshift.simulation;

import feedshift.gateway.Gateway;
import feedshift.gateway.GatewayParts;
import feedshift.gateway.http.Request;
import feedshift.gateway.http.Response;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/** One of a cluster's gateways, which a test calls directly to read an open answer step by step. */
final class BareGateway {
  final int number;
  Loop loop;
  private Gateway gateway;

  /** Restarts that node, once the cluster is ready. */
  BareGateway(Cluster cluster, int number) {
    this.number = number;
    cluster.awaitReady(Duration.ofSeconds(30));
    cluster.kill(number);
    cluster.world.boot(
        number,
        host -> {
          loop = host.newLoop("gateway");
          GatewayParts parts = GatewayParts.start(host, loop, cluster.layout);
          gateway = new Gateway(parts, loop, parts.newReadLoop(loop));
          Http.serve(host, loop, gateway);
        });
    cluster.world.runFor(Duration.ofSeconds(3));
  }

  void get(String uri, Map<String, String> headers, Consumer<Response> onResponse) {
    Request request = new Request("GET", uri, headers::get, new byte[0], "");
    loop.execute(() -> gateway.handle(request, onResponse));
  }
}
