package feedshift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.gateway.SimulatedGateway.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateway is the east's. */
class DcHeaderTest {
  private static final String EVENT =
      "{\"id\":1,\"actor\":1,\"time\":1600000000000,\"type\":\"follow\",\"user\":2}";

  private final SimulatedGateway sim = new SimulatedGateway(3);

  @ParameterizedTest
  @CsvSource({
    "POST, /v1/admin/migration/rollback",
    "POST, /v1/admin/migration/finish?dc=east",
    "POST, /v1/admin/nodes/n1/stop",
    "POST, /v1/admin/restore?dc=west",
    "GET,  /v1/admin/export?dc=west",
    "GET,  /v1/admin/migration",
    "GET,  /v1/users/1/feed",
    "GET,  /readyz"
  })
  void aCallForTheWestDoesNothingInTheEast(String method, String uri) {
    sim.headers.put("feedshift-dc", "west");
    Reply reply = sim.await(sim.start(method, uri, ""));
    assertThat(reply.status()).isEqualTo(421);
    assertThat(reply.headers()).containsEntry("Feedshift-Dc", "east");
    assertThat(sim.cluster.commands).isEmpty();
  }

  @Test
  void aWriteIsSavedOnlyWhereItIsMeantToBe() {
    sim.headers.put("feedshift-dc", "west");
    assertThat(sim.write(EVENT).status()).isEqualTo(421);
    sim.headers.put("feedshift-dc", "north");
    assertThat(sim.write(EVENT).status()).isEqualTo(400);
    sim.headers.put("feedshift-dc", "east");
    assertThat(sim.write(EVENT).number("/saved")).isEqualTo(1);
  }

  @Test
  void everyAnswerNamesItsDataCenter() {
    assertThat(sim.write(EVENT).headers()).containsEntry("Feedshift-Dc", "east");
    assertThat(sim.get("/v1/users/1/feed").headers()).containsEntry("Feedshift-Dc", "east");
    assertThat(sim.get("/nowhere").headers()).containsEntry("Feedshift-Dc", "east");
  }
}
