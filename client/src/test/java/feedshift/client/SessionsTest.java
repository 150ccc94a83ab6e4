package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.client.ScriptedGateway.Seen;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call's trouble stays with that call. */
@Timeout(60)
class SessionsTest {
  private static final Event EVENT = Event.of(1, 2, Instant.EPOCH).follow(3);
  private static final PostId POST = new PostId(1, 2);

  @ParameterizedTest
  @ValueSource(ints = {414, 431})
  void aRequestThatWasNotReadLeavesTheTokenAlone(int status) throws IOException {
    try (var gateway = new ScriptedGateway(status)) {
      Session session = client(gateway.url()).build().resume("kept");
      assertThatThrownBy(() -> session.post(POST)).isInstanceOf(RefusedException.class);
      assertThat(session.token()).isEqualTo("kept");
    }
  }

  @Test
  void onlyTheSessionThatNeedsTheOtherSideGoesThere() throws IOException {
    try (var near = new ScriptedGateway(503, 404);
        var far = new ScriptedGateway(404, 404)) {
      near.refusedField = "Feedshift-Session";
      Feedshift client = client(near.url()).fallbacks(List.of(far.url())).build();
      assertThat(client.resume("visitor").post(POST)).isEmpty();
      assertThat(client.session().post(POST)).isEmpty();
      assertThat(far.seen).map(Seen::session).containsExactly("visitor");
    }
  }

  @Test
  void aReadThatAReadyGatewayRefusesStaysNear() throws IOException {
    try (var near = new ScriptedGateway(503, 404);
        var far = new ScriptedGateway(404)) {
      near.refusedField = "";
      assertThat(client(near.url()).fallbacks(List.of(far.url())).build().session().post(POST))
          .isEmpty();
      assertThat(far.seen).isEmpty();
    }
  }

  @Test
  void aBatchTakesOverNothingFromEarlierOnes() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher = client(gateway.url()).build().batcher()) {
      assertThat(HeldToken.parse(batcher.add(EVENT).get()).text()).isEqualTo("after-1");
      assertThat(HeldToken.parse(batcher.add(EVENT).get()).text()).isEqualTo("after-2");
      assertThat(gateway.seen).map(Seen::session).containsOnlyNulls();
    }
  }

  @Test
  void aCallbackMayAddToAFullBatcherAndCloseIt() throws Exception {
    try (var gateway = new ScriptedGateway(503)) {
      Batcher batcher = client(gateway.url()).build().batcher();
      AtomicInteger saved = new AtomicInteger();
      CompletableFuture<Void> added =
          batcher
              .add(EVENT)
              .thenRun(() -> {
                for (int i = 0; i <= WriteSize.MAX_EVENTS; i++) {
                  var unused = add(batcher).thenRun(saved::incrementAndGet);
                }
                batcher.close();
              });
      added.get();
      batcher.close();
      assertThat(saved).hasValue(WriteSize.MAX_EVENTS + 1);
    }
  }

  @Test
  void aCookieThatIsNoHeaderIsLeftToTheGateway() throws IOException {
    try (var gateway = new ScriptedGateway()) {
      for (String cookie : List.of("a\nb", "5 €", "x".repeat(40_000))) {
        client(gateway.url()).build().resume(cookie).save(EVENT);
      }
      assertThat(gateway.seen).map(Seen::session).containsOnly("damaged");
    }
  }

  @Test
  void aProxysPathIsKeptAndItsNotFoundIsNoAnswer() throws IOException {
    try (var proxy = new ScriptedGateway(404)) {
      proxy.isProxy = true;
      Session session = client(proxy.url().resolve("/feeds/")).build().session();
      assertThatThrownBy(() -> session.post(POST)).isInstanceOf(RefusedException.class);
      assertThat(proxy.seen).map(Seen::path).containsExactly("/feeds/v1/users/1/posts/2");
    }
  }

  @Test
  void aCallMayTakeForEver() throws IOException {
    try (var gateway = new ScriptedGateway(503)) {
      var forEver = ChronoUnit.FOREVER.getDuration();
      client(gateway.url()).retryFor(forEver).attemptTimeout(forEver).build().session().save(EVENT);
      assertThat(gateway.seen).hasSize(2);
    }
  }

  private static CompletableFuture<String> add(Batcher batcher) {
    try {
      return batcher.add(EVENT);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static Feedshift.Builder client(URI gateway) {
    return Feedshift.builder(List.of(gateway), "token");
  }
}
