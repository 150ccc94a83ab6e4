package feedshift.client;

import static feedshift.client.ScriptedGateway.STALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No attempt times out within these tests, so only a hedge can get past a stalled gateway. */
@Timeout(60)
class HedgedReadTest {
  private static Feedshift.Builder clientOf(ScriptedGateway... gateways) {
    return Feedshift.builder(Stream.of(gateways).map(ScriptedGateway::url).toList(), "token")
        .attemptTimeout(Duration.ofHours(1))
        .retryFor(Duration.ZERO);
  }

  private static Answer read(Session session) {
    return session.read("/v1/users/1/feed", "", 1);
  }

  /** Makes the reads that earn one hedge, and then scripts the next answers. */
  private static Session earnHedge(
      Feedshift.Builder client, ScriptedGateway script, Integer... next) {
    Session session = client.build().session();
    for (int i = 0; i < Hedges.READS_PER_HEDGE; i++) {
      read(session);
    }
    script.statuses.addAll(List.of(next));
    return session;
  }

  @Test
  void aReadThatStallsIsAnsweredByAnotherGateway() throws Exception {
    try (var one = new ScriptedGateway();
        var other = new ScriptedGateway(one.statuses)) {
      Session session = earnHedge(clientOf(one, other), one, STALL);
      String token = session.token();
      one.seen.clear();
      other.seen.clear();
      assertThat(read(session).status()).isEqualTo(200);
      assertThat(one.seen).extracting(ScriptedGateway.Seen::session).containsExactly(token);
      assertThat(other.seen).isEqualTo(one.seen);
      assertThat(session.token()).isEqualTo("after-1");
    }
  }

  @Test
  void aSecondGatewaysWordThatAPostIsDeletedEndsTheRead() throws Exception {
    try (var one = new ScriptedGateway();
        var other = new ScriptedGateway(one.statuses)) {
      Session session = earnHedge(clientOf(one, other), one, STALL, 410);
      assertThat(session.post(new PostId(1, 2))).isEmpty();
    }
  }

  @Test
  void aHedgeThatIsRefusedLeavesTheReadToItsFirstGateway() throws Exception {
    try (var one = new ScriptedGateway();
        var other = new ScriptedGateway(one.statuses)) {
      Session session = earnHedge(clientOf(one, other), one, STALL, 401);
      var answer = CompletableFuture.supplyAsync(() -> read(session));
      while (!one.statuses.isEmpty()) {
        Thread.sleep(10);
      }
      assertStillWaits(answer);
    }
  }

  @Test
  void noHedgeGoesToTheOtherDataCenter() throws Exception {
    try (var stalled = new ScriptedGateway();
        var abroad = new ScriptedGateway()) {
      Session session =
          earnHedge(clientOf(stalled).fallbacks(List.of(abroad.url())), stalled, STALL);
      assertStillWaits(CompletableFuture.supplyAsync(() -> read(session)));
      assertThat(abroad.seen).isEmpty();
    }
  }

  private static void assertStillWaits(CompletableFuture<Answer> answer) {
    assertThatThrownBy(() -> answer.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }
}
