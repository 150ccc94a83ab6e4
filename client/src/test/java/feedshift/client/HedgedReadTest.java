package feedshift.client;

import static feedshift.client.ScriptedGateway.STALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No attempt times out within these tests, so only a hedge can get past a stalled gateway. */
@Timeout(60)
class HedgedReadTest {
  private static Feedshift.Builder clientOf(ScriptedGateway... gateways) {
    return Feedshift.builder(List.of(gateways).stream().map(ScriptedGateway::url).toList(), "token")
        .attemptTimeout(Duration.ofHours(1))
        .retryFor(Duration.ZERO);
  }

  private static Answer read(Session session) {
    return session.read("/v1/users/1/feed", "", 1);
  }

  @Test
  void aReadThatStallsIsAnsweredByAnotherGateway() throws Exception {
    try (var stalled = new ScriptedGateway(STALL);
        var well = new ScriptedGateway()) {
      Session session = clientOf(stalled, well).build().resume("mine");
      assertThat(read(session).status()).isEqualTo(200);
      assertThat(well.seen).extracting(ScriptedGateway.Seen::session).containsExactly("mine");
      assertThat(session.token()).isEqualTo("after-1");
    }
  }

  @Test
  void aHedgeThatIsRefusedLeavesTheReadToItsFirstGateway() throws Exception {
    try (var stalled = new ScriptedGateway(STALL);
        var refusing = new ScriptedGateway(401)) {
      Session session = clientOf(stalled, refusing).build().session();
      var answer = CompletableFuture.supplyAsync(() -> read(session));
      while (refusing.seen.isEmpty()) {
        Thread.sleep(10);
      }
      assertStillWaits(answer);
    }
  }

  @Test
  void noHedgeGoesToTheOtherDataCenter() throws Exception {
    try (var stalled = new ScriptedGateway(STALL);
        var abroad = new ScriptedGateway()) {
      Session session = clientOf(stalled).fallbacks(List.of(abroad.url())).build().session();
      assertStillWaits(CompletableFuture.supplyAsync(() -> read(session)));
      assertThat(abroad.seen).isEmpty();
    }
  }

  private static void assertStillWaits(CompletableFuture<Answer> answer) {
    assertThatThrownBy(() -> answer.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }
}
