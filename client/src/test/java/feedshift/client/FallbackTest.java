package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When a call leaves for the other data center. */
@Timeout(40)
class FallbackTest {
  private static final Event EVENT = Event.of(1, 2, Instant.EPOCH).follow(3);

  private static Session session(ScriptedGateway far, ScriptedGateway... near) {
    return Feedshift.builder(Stream.of(near).map(ScriptedGateway::url).toList(), "token")
        .fallbacks(List.of(far.url()))
        .build()
        .session();
  }

  @Test
  void aStreamGoesWhereItsPositionIsAndLaterReadsIncludeWhatItHeard() throws IOException {
    try (var near = new ScriptedGateway(503, 404, 409, 404);
        var far = new ScriptedGateway()) {
      near.refusedField = "after";
      far.session = "heard";
      Feedshift client =
          Feedshift.builder(List.of(near.url()), "token").fallbacks(List.of(far.url())).build();
      client.stream().after("abroad", Duration.ZERO);
      assertThat(far.seen).hasSize(1);

      PostId post = new PostId(1, 1);
      client.resume("own").post(post);
      assertThatThrownBy(() -> client.session().post(post)).isInstanceOf(RefusedException.class);
      client.resume("own").post(post);
      assertThat(near.seen.stream().skip(1).map(ScriptedGateway.Seen::session))
          .containsExactly("own.heard", "heard", "own");
    }
  }

  @Test
  void notInARollingRestart() throws IOException {
    try (var first = new ScriptedGateway(ScriptedGateway.HANG_UP);
        var second = new ScriptedGateway(200, ScriptedGateway.HANG_UP);
        var far = new ScriptedGateway()) {
      Session session = session(far, first, second);
      session.save(EVENT);
      first.readiness = 200;
      session.save(EVENT);
      session.save(EVENT);
      assertThat(far.seen).isEmpty();
      assertThat(first.seen).hasSize(3);
    }
  }

  @Test
  void onlyOnceAReadyGatewayHasFailedItTwice() throws IOException {
    try (var proxy = new ScriptedGateway(502, 200, 502, 502);
        var far = new ScriptedGateway()) {
      proxy.readiness = 200;
      Session session = session(far, proxy);
      session.save(EVENT);
      assertThat(far.seen).isEmpty();
      session.save(EVENT);
      assertThat(far.seen).hasSize(1);
    }
  }

  @Test
  void afterOneTryOfEachSilentGateway() throws IOException {
    Integer[] silence = {ScriptedGateway.STALL, ScriptedGateway.STALL};
    try (var first = new ScriptedGateway(silence);
        var second = new ScriptedGateway(silence);
        var third = new ScriptedGateway(silence);
        var far = new ScriptedGateway()) {
      Session session =
          Feedshift.builder(List.of(first.url(), second.url(), third.url()), "token")
              .fallbacks(List.of(far.url()))
              .attemptTimeout(Duration.ofMillis(5100))
              .build()
              .session();
      session.save(EVENT);
      session.save(EVENT);
      assertThat(List.of(first, second, third)).map(it -> it.seen.size()).containsOnly(1);
    }
  }

  @Test
  void withoutWaitingEachTimeForASilentSide() throws IOException {
    try (var near = new ScriptedGateway(ScriptedGateway.HANG_UP);
        var far = new ScriptedGateway()) {
      near.readiness = ScriptedGateway.STALL;
      Session session = session(far, near);
      for (int i = 0; i < 100; i++) {
        session.save(EVENT);
      }
      assertThat(far.seen).hasSize(100);
    }
  }
}
