package feedshift.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.gateway.SimulatedGateway;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadyForWritesTest {
  private static final String EVENT =
      "{\"id\":1,\"actor\":1,\"time\":1600000000000,\"type\":\"follow\",\"user\":2}";

  private final SimulatedGateway sim = new SimulatedGateway(1);

  @Test
  void aShardWithoutALiveCopyKeepsNoWritesAway() {
    sim.cluster.hasLiveCopies = false;
    sim.world.runFor(Duration.ofSeconds(10));
    assertThat(sim.get("/readyz/reads").text()).contains("no live copy");
    assertThat(sim.get("/readyz/writes").status()).isEqualTo(200);
  }

  @Test
  void aGatewayThatCannotReadAsksForWritesWhileTheLogTakesThem() {
    sim.world.setLoss((_, _, method) -> !method.equals(LogApi.APPEND.name()));
    sim.world.runFor(Duration.ofSeconds(10));
    assertThat(sim.get("/readyz").status()).isEqualTo(503);
    assertThat(sim.get("/readyz/reads").status()).isEqualTo(503);
    assertThat(sim.get("/readyz/writes").status()).isEqualTo(200);
    assertThat(sim.write(EVENT).status()).isEqualTo(200);

    sim.world.setLoss((_, _, _) -> true);
    sim.world.runFor(Duration.ofSeconds(3));
    assertThat(sim.get("/readyz/writes").status()).isEqualTo(503);
  }
}
