package feedshift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.gateway.SimulatedGateway.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a gateway refuses when it gets more reads than it can serve, and what it then says. */
class OverloadTest {
  private static final String PAGE = "/v1/users/1/feed";
  private static final int CLIENTS = 4000;

  private final SimulatedGateway gateway = new SimulatedGateway(1);
  private final List<Reply> replies = new ArrayList<>();
  private boolean isFlooding = true;

  @Test
  void clientsThatNeverPauseGetFewRefusalsAndAllOfThemOnceTheyStop() {
    flood();
    replies.clear();
    gateway.world.runFor(Duration.ofSeconds(1));
    assertThat(count(503)).isPositive().isLessThan(count(200) / 2);
    assertThat(replies).allMatch(reply -> reply.status() != 200 || reply.millis() < 500);
    assertThat(gateway.get(PAGE).status()).as("a patient client").isEqualTo(200);

    isFlooding = false;
    replies.clear();
    gateway.world.runFor(Duration.ofSeconds(1));
    assertThat(replies).hasSize(CLIENTS);
  }

  @Test
  void aClientThatHasHungUpGetsNoPageInAnOverloadButAtOtherTimes() {
    assertThat(gateway.await(gateway.startRead(PAGE, false, true)).status()).isEqualTo(200);
    flood();
    assertThat(gateway.await(gateway.startRead(PAGE, false, true)).status()).isEqualTo(503);
    isFlooding = false;
    gateway.world.runFor(Duration.ofSeconds(6));
    assertThat(gateway.await(gateway.startRead(PAGE, false, true)).status()).isEqualTo(200);
  }

  @Test
  void aRefusalNamesTheLoadOnlyIfNothingElseIsWrong() {
    flood();
    assertThat(lastRefusal()).contains("too many reads are in flight");

    gateway.cluster.hasLiveCopies = false;
    gateway.cluster.detail = "disk is short on east-row-1";
    gateway.world.runFor(Duration.ofMillis(500));
    isFlooding = false;
    gateway.world.runFor(Duration.ofSeconds(1));
    assertThat(lastRefusal()).contains("disk is short on east-row-1").doesNotContain("too many");
  }

  private void flood() {
    for (int node = 1; node < Fixtures.NODES; node++) {
      gateway.world.setDelay(node, Fixtures.GATEWAY, Duration.ofMillis(50), Duration.ZERO);
    }
    for (int client = 0; client < CLIENTS; client++) {
      keepReading();
    }
    gateway.world.runFor(Duration.ofSeconds(2));
  }

  private void keepReading() {
    CompletableFuture<Reply> answer = gateway.startRead(PAGE, true, false);
    var _ =
        answer.thenAccept(reply -> {
          replies.add(reply);
          if (isFlooding) {
            keepReading();
          }
        });
  }

  private long count(int status) {
    return replies.stream().filter(reply -> reply.status() == status).count();
  }

  private String lastRefusal() {
    return replies.stream().filter(reply -> reply.status() == 503).toList().getLast().text();
  }
}
