package feedshift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.gateway.SimulatedGateway.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParametersTest {
  private final SimulatedGateway sim = new SimulatedGateway(1);

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/admin/migration/pause?shards=0, shards",
    "POST, /v1/admin/migration/pause?dc=east&dc=east, dc",
    "GET, /v1/users/1/posts?viwer=2, viwer",
    "GET, /v1/users/1/posts?dc=west, dc",
    "GET, /v1/users/1/posts?gather=batched, gather",
    "GET, /v1/users/1/counters?limit=5, limit",
    "GET, /v1/counters?user=1, user",
    "GET, /v1/counters?users=1&users=2, users",
    "POST, /v1/events?viewer=1, viewer"
  })
  void anUnknownOrRepeatedParameterIsRefusedByName(String method, String uri, String name) {
    Reply reply = sim.await(sim.start(method, uri, uri.contains("admin") ? "{}" : ""));

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.json().get("field").asString()).isEqualTo(name);
    assertThat(sim.cluster.commands).isEmpty();
  }

  @Test
  void everyRouteDescribesTheRefusalsThatComeBeforeItsHandler() {
    for (var path : sim.get("/openapi.json").json().get("paths").properties()) {
      var responses = path.getValue().findValue("responses");
      assertThat(responses.has("421")).as(path.getKey()).isTrue();
      assertThat(responses.has("403")).as(path.getKey()).isEqualTo(responses.has("401"));
    }
  }

  @Test
  void everyDescribedRouteRefusesOne() {
    var paths = sim.get("/openapi.json").json().get("paths").properties();

    assertThat(paths).hasSizeGreaterThan(10);
    for (var path : paths) {
      String uri = path.getKey().replace("{action}", "pause").replaceAll("\\{\\w+}", "1");
      Reply reply =
          sim.await(sim.start(path.getValue().has("get") ? "GET" : "POST", uri + "?x", ""));
      assertThat(reply.text()).as(uri).contains("\"status\":400", "x is not a query parameter");
    }
  }
}
