package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A batcher's token includes its actor's earlier writes, and depends on no other side else. */
@Timeout(60)
class BatcherTokensTest {
  @Test
  void aTokenIncludesItsOwnActorsWritesOnTheOtherSide() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      assertThat(save(batcher, 1)).isEqualTo("after-1");
      assertThat(save(batcher, 2)).isEqualTo("after-2");
      gateway.chainFates = "open";
      assertThat(save(batcher, 1)).isEqualTo("after-3.after-1");
      gateway.chainFates = "open,continued";
      assertThat(save(batcher, 3)).isEqualTo("after-4");
      assertThat(save(batcher, 1)).isEqualTo("after-5.after-1");
      gateway.chainFates = "continued,open";
      assertThat(save(batcher, 3)).isEqualTo("after-6.after-4");
      assertThat(gateway.seen.get(5).chains()).isEqualTo("after-2,after-5");
    }
  }

  @Test
  void anAnswerThatLacksTheChainsGivesNoToken() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway).batcher()) {
      gateway.chainFates = null;
      assertThat(save(batcher, 1)).isEqualTo("after-1");
      assertThatThrownBy(() -> save(batcher, 1))
          .hasCauseInstanceOf(FeedshiftException.class)
          .hasMessageContaining("Feedshift-Chains");
    }
  }

  @Test
  void aLossIsInTheActorsTokensUntilAReadHasReportedIt() throws Exception {
    try (var gateway = new ScriptedGateway(200, 200, 200, 409)) {
      Feedshift client = client(gateway);
      try (Batcher batcher = client.batcher()) {
        save(batcher, 1);
        gateway.chainFates = "lost";
        assertThat(save(batcher, 1)).isEqualTo("after-2.after-1");
        gateway.chainFates = "continued";
        String token = save(batcher, 1);
        assertThat(token).isEqualTo("after-3.after-1");
        assertThatThrownBy(() -> client.resume(token).rating(7))
            .isInstanceOf(RefusedException.class);
        assertThat(save(batcher, 1)).isEqualTo("after-5");
        assertThat(gateway.seen.get(4).chains()).isEqualTo("after-3");
      }
    }
  }

  @Test
  void aLossThatNoReadHereReportsEndsAfterAMinute() {
    Chain chain = new Chain();
    chain.add(1, "lost");
    chain.markLost();
    long hour = Duration.ofHours(1).toNanos();
    assertThat(chain.tokenOf(1, token -> false, hour)).isEqualTo("lost");
    chain.handedOut(1, "new.lost", hour);
    assertThat(chain.tokenOf(1, token -> false, hour + Duration.ofSeconds(60).toNanos()))
        .isNotNull();
    assertThat(chain.tokenOf(1, token -> false, hour + Duration.ofSeconds(61).toNanos())).isNull();
  }

  @Test
  void aForgottenActorGetsALaterToken() {
    Chain chain = new Chain();
    for (int actor = 0; actor < Chain.MOST_ACTORS + 2; actor++) {
      chain.add(actor, "after-" + actor);
    }
    assertThat(chain.tokenOf(0, token -> false, 0)).isEqualTo("after-1");
    assertThat(chain.tokenOf(2, token -> false, 0)).isEqualTo("after-2");
  }

  private static String save(Batcher batcher, long actor) throws Exception {
    return batcher.add(Event.of(actor, 1, Instant.EPOCH).follow(9)).get();
  }

  private static Feedshift client(ScriptedGateway gateway) {
    return Feedshift.builder(List.of(gateway.url()), "token").build();
  }
}
