package feedshift.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose events a batcher holds up or fails in an outage, and for how long. */
@Timeout(40)
class BatcherOutageTest {
  private static final Event OLD = Event.of(1, 1, Instant.EPOCH).follow(3);

  private static Feedshift.Builder client(ScriptedGateway gateway) {
    return Feedshift.builder(List.of(gateway.url()), "token");
  }

  private static Event fresh(long actor) {
    return Event.of(actor, 2, Instant.now()).follow(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {503, 429})
  void anEventThatNeedsTheArchiveHoldsUpOnlyItsOwnActor(int status) throws Exception {
    try (var gateway = new ScriptedGateway()) {
      gateway.archivedStatus = status;
      gateway.archived = OLD.toString();
      Batcher batcher = client(gateway).build().batcher();
      CompletableFuture<String> old;
      CompletableFuture<String> beside;
      synchronized (batcher) {
        old = batcher.add(OLD);
        beside = batcher.add(fresh(2));
      }
      beside.get(10, SECONDS);
      Event next = fresh(1);
      CompletableFuture<String> behind = batcher.add(next);
      batcher.add(fresh(4)).get(10, SECONDS);
      assertThat(old).isNotDone();
      assertThat(gateway.seen).noneMatch(seen -> seen.body().contains(next.toString()));

      gateway.archived = null;
      batcher.close();
      int last = gateway.seen.size();
      assertThat(List.of(old, behind))
          .map(it -> HeldToken.parse(it.getNow("")).text())
          .containsOnly("after-" + last);
      assertThat(gateway.seen.get(last - 1).body()).isEqualTo(OLD + "\n" + next + "\n");
      assertThat(gateway.seen.get(last - 1).chains()).isNotEmpty();
    }
  }

  @Test
  void itSendsNobodyToTheOtherDataCenter() throws Exception {
    try (var near = new ScriptedGateway();
        var far = new ScriptedGateway()) {
      near.archived = OLD.toString();
      near.refusedField = "";
      Batcher batcher =
          client(near).fallbacks(List.of(far.url())).retryFor(Duration.ZERO).build().batcher();
      CompletableFuture<String> old;
      CompletableFuture<String> beside;
      synchronized (batcher) {
        old = batcher.add(OLD);
        beside = batcher.add(fresh(2));
      }
      batcher.close();
      assertThat(far.seen).isEmpty();
      assertThat(beside).isCompleted();
      assertThatThrownBy(() -> old.getNow("")).hasMessageContaining("needs_archive");
    }
  }

  @Test
  void itFailsAloneIfTheArchiveStaysDown() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      gateway.archived = OLD.toString();
      Batcher batcher = client(gateway).retryFor(Duration.ofSeconds(1)).build().batcher();
      CompletableFuture<String> old;
      CompletableFuture<String> beside;
      synchronized (batcher) {
        beside = batcher.add(fresh(2));
        old = batcher.add(OLD);
      }
      beside.get();
      CompletableFuture<String> behind = batcher.add(fresh(1));
      batcher.close();
      assertThatThrownBy(() -> old.getNow("")).hasCauseInstanceOf(UnavailableException.class);
      assertThat(behind).isCompleted();
    }
  }

  @Test
  void inASilentOutageQueuedEventsFailTogetherHoweverSmallRequestsHaveBecome() throws Exception {
    try (var gateway = new ScriptedGateway();
        Batcher batcher =
            client(gateway)
                .attemptTimeout(Duration.ofMillis(100))
                .retryFor(Duration.ofMillis(100))
                .build()
                .batcher()) {
      gateway.longestBody = 0;
      for (int wave = 0; wave < 2; wave++) {
        List<CompletableFuture<Throwable>> failures = new ArrayList<>();
        synchronized (batcher) {
          for (int actor = 0; actor < 2000; actor++) {
            failures.add(batcher.add(fresh(actor)).handle((token, failure) -> failure));
          }
        }
        assertThat(failures.stream().map(CompletableFuture::join).distinct())
            .singleElement()
            .isInstanceOf(UnavailableException.class);
      }
    }
  }
}
