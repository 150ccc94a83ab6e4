package feedshift.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.gateway.Fixtures;
import feedshift.gateway.Gateway;
import feedshift.gateway.GatewayParts;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.MetricsText;
import feedshift.simhost.SimWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayMetricsTest {
  /** The alerts on failing reads and writes select by kind. */
  @ParameterizedTest
  @CsvSource({
    "POST, /v1/events, 429, write",
    "POST, /v1/admin/restore, 503, write",
    "GET, /v1/users/1/feed?limit=200, 503, page",
    "GET, /v1/users/1/posts/2, 503, post",
    "GET, /v1/counters?users=1, 429, counters",
    "GET, /readyz, 503, other",
    "POST, /v1/events, 401, other"
  })
  void aRefusalBeforeRoutingCountsUnderItsKind(String method, String uri, int status, String kind) {
    Host host = new SimWorld(1).host(Fixtures.GATEWAY);
    Loop loop = host.newLoop("gateway");
    GatewayParts parts = GatewayParts.start(host, loop, Fixtures.LAYOUT);
    Gateway gateway = new Gateway(parts, loop, parts.newReadLoop(loop));
    Request head = new Request(method, uri, _ -> null, new byte[0], "test");
    gateway.refuse(head, true, new Problem(status, "refused"), _ -> {});
    assertThat(MetricsText.of(host.metrics()))
        .contains("requests_total{kind=\"" + kind + "\",status=\"" + status + "\"} 1");
  }
}
