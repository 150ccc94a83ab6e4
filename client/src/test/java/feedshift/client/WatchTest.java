package feedshift.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A watch is a series of its session's reads. Each first event has as many likes as requests. */
@Timeout(40)
class WatchTest {
  private static final PostId POST = new PostId(1, 1);
  private static final Event LIKE = Event.of(2, 1, Instant.EPOCH).like(POST);

  @Test
  void aSlowAppGetsTheNewestEvent() throws Exception {
    try (var gateway = new ScriptedGateway();
        CounterWatch watch = watch(client(gateway).session())) {
      likes(watch);
      for (int likes = 2; likes <= 500; likes++) {
        send(gateway.watchers.get(0), likes);
      }
      int taken = 0;
      do {
        Thread.sleep(100);
        taken++;
      } while (likes(watch) < 500);
      assertThat(taken).isLessThan(100);
    }
  }

  @Test
  void theSessionHoldsWhatItsWatchGave() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      Session session = client(gateway).resume("kept");
      try (CounterWatch watch = watch(session)) {
        likes(watch);
        assertThat(session.token()).isEqualTo("saw-1");
        send(gateway.watchers.get(0), 7);
        likes(watch);
        session.save(LIKE);
        assertThat(gateway.seen.stream().map(ScriptedGateway.Seen::session))
            .containsExactly("kept", "saw-7");
        assertThat(session.token()).isEqualTo("after-2");
      }
    }
  }

  @Test
  void manyWatchesKeepTheTokenShortAndDropNoId() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      Session session = client(gateway).session();
      List<CounterWatch> watches = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        watches.add(watch(session));
        likes(watches.get(i));
      }
      List<String> ids = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        send(gateway.watchers.get(i), 100 + i);
        ids.add("saw-" + likes(watches.get(i)));
        assertThat(session.token().split("\\.", -1)).hasSizeLessThanOrEqualTo(4);
      }
      watches.forEach(CounterWatch::close);
      session.save(LIKE);
      assertThat(
              gateway.seen.stream().skip(20).map(ScriptedGateway.Seen::session).toList().toString())
          .contains(ids);
    }
  }

  @Test
  void anEventOfAnAnswerFromBeforeTheSessionsLastCallIsReadAgain() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      Session session = client(gateway).session();
      try (CounterWatch watch = watch(session)) {
        likes(watch);
        session.save(LIKE);
        send(gateway.watchers.get(0), 2);

        assertThat(likes(watch)).isEqualTo(3);
        assertThat(gateway.seen.get(2).session()).isEqualTo("after-2");
        send(gateway.watchers.get(1), 9);
        assertThat(likes(watch)).isEqualTo(9);
      }
    }
  }

  @Test
  void aLostSessionIsReportedOnce() throws Exception {
    try (var gateway = new ScriptedGateway(409)) {
      gateway.refusedField = "Feedshift-Session";
      Session session = client(gateway).resume("lost");
      try (CounterWatch watch = watch(session)) {
        assertThatThrownBy(watch::next)
            .isInstanceOfSatisfying(
                RefusedException.class,
                refusal -> assertThat(refusal.lossReport()).isEqualTo("lost first"));
        assertThat(session.token()).isEqualTo("after-1");
        likes(watch);
        assertThat(gateway.seen.get(1).session()).isEqualTo("after-1");
      }
    }
  }

  @Test
  void itLeavesAFallbackOnceANearGatewayIsReady() throws Exception {
    try (var near = new ScriptedGateway(503);
        var far = new ScriptedGateway();
        CounterWatch watch =
            watch(
                Feedshift.builder(List.of(near.url()), "token")
                    .fallbacks(List.of(far.url()))
                    .build()
                    .session())) {
      likes(watch);
      assertThat(far.watchers).hasSize(1);

      near.readiness = 200;
      // The fallback keeps sending, since silence would end its answer too.
      while (near.watchers.isEmpty()) {
        Thread.sleep(100);
        send(far.watchers.get(0), 7);
        likes(watch);
      }
      assertThat(near.seen.get(1).session()).startsWith("saw-");
    }
  }

  @Test
  void inAnOutageItHoldsUpNoWriteAndEndsWithItsClose() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      gateway.refusesWatchers = true;
      Session session = client(gateway).session();
      CounterWatch watch = watch(session);
      FutureTask<List<Object>> next =
          new FutureTask<>(() -> List.of(watch.next(), Thread.interrupted()));
      new Thread(next).start();
      while (gateway.seen.isEmpty()) {
        Thread.sleep(10);
      }
      session.save(LIKE);

      watch.close();
      assertThat(next.get(20, TimeUnit.SECONDS)).containsExactly(Optional.empty(), false);
    }
  }

  private static Feedshift client(ScriptedGateway gateway) {
    return Feedshift.builder(List.of(gateway.url()), "token").build();
  }

  private static CounterWatch watch(Session session) {
    return session.watchCounters(List.of(), List.of(), List.of(POST));
  }

  private static long likes(CounterWatch watch) throws InterruptedException {
    return watch.next().orElseThrow().post(POST).likes();
  }

  static void send(OutputStream watcher, int likes) throws IOException {
    String counters =
        "{\"users\":{},\"restaurants\":{},\"posts\":{\"1:1\":{\"likes\":"
            + likes
            + ",\"unlikes\":0}}}";
    watcher.write(("id: saw-" + likes + "\ndata: " + counters + "\n\n").getBytes(UTF_8));
    watcher.flush();
  }
}
