package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.client.ScriptedGateway.Seen;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryTest {
  private static final Event EVENT =
      Event.of(1, 2, Instant.parse("2026-01-01T00:00:00Z")).follow(3);

  @Test
  void repeatsTheSameRequestUntilItsOutcomeIsKnown() throws IOException {
    try (var gateway = new ScriptedGateway(200, 503, ScriptedGateway.HANG_UP, 429, 502)) {
      Session session = client(gateway).build().resume("kept");
      session.save(EVENT);
      session.save(EVENT);
      assertThat(gateway.seen).map(Seen::body).hasSize(6).containsOnly(EVENT + "\n");
      assertThat(gateway.seen)
          .map(Seen::session)
          .startsWith("kept")
          .filteredOn("after-1"::equals)
          .hasSize(5);
      assertThat(session.token()).isEqualTo("after-6");
    }
  }

  @Test
  void showsHowFarBehindTheLastReadWas() throws IOException {
    try (var gateway = new ScriptedGateway(404, 404)) {
      Session session = client(gateway).build().session();
      gateway.behind = "184";
      assertThat(session.post(new PostId(1, 2))).isEmpty();
      assertThat(session.behind()).hasSeconds(184);
      gateway.behind = "";
      assertThat(session.post(new PostId(1, 2))).isEmpty();
      assertThat(session.behind()).isZero();
    }
  }

  @Test
  void aProxysTimeoutIsRepeatedInSmallerRequests() throws IOException {
    List<Event> events =
        LongStream.range(0, 1000).mapToObj(id -> Event.of(1, id, Instant.EPOCH).follow(3)).toList();
    try (var proxy = new ScriptedGateway(408)) {
      assertThat(client(proxy).build().session().save(events).saved()).isEqualTo(1000);
      assertThat(proxy.seen).hasSizeGreaterThan(2);
    }
  }

  @Test
  void doesNotRepeatARefusal() throws IOException {
    try (var gateway = new ScriptedGateway(401)) {
      assertThatThrownBy(() -> client(gateway).build().session().save(EVENT))
          .isInstanceOfSatisfying(
              RefusedException.class, e -> assertThat(e.status()).isEqualTo(401));
      assertThat(gateway.seen).hasSize(1);
    }
  }

  @Test
  void leavesAFailedGatewayAloneButNotABusyOne() throws IOException {
    try (var near = new ScriptedGateway(429, 200, 503);
        var far = new ScriptedGateway()) {
      Session session = client(near).fallbacks(List.of(far.url())).build().session();
      session.save(EVENT);
      assertThat(far.seen).isEmpty();
      session.save(EVENT);
      session.save(EVENT);
      assertThat(near.seen).hasSize(3);
      assertThat(far.seen).hasSize(2);
    }
  }

  @Test
  void prefersTheGatewayWithTheFewestOpenRequests() throws Exception {
    try (var stalled = new ScriptedGateway(ScriptedGateway.STALL);
        var free = new ScriptedGateway()) {
      Feedshift client =
          Feedshift.builder(List.of(stalled.url(), free.url()), "token")
              .attemptTimeout(Duration.ofMinutes(1))
              .retryFor(Duration.ZERO)
              .build();
      CompletableFuture<Void> waiting =
          CompletableFuture.runAsync(() -> client.session().save(EVENT));
      while (stalled.seen.isEmpty()) {
        Thread.sleep(5);
      }
      for (int i = 0; i < 6; i++) {
        client.session().save(EVENT);
      }
      assertThat(stalled.seen).hasSize(1);
      assertThat(free.seen).hasSize(6);
      assertThat(waiting).isNotDone();
    }
  }

  @Test
  void givesUpOnAStalledAnswerAndSaysWhy() throws IOException {
    try (var gateway = new ScriptedGateway(ScriptedGateway.STALL)) {
      Feedshift client =
          client(gateway).attemptTimeout(Duration.ofMillis(300)).retryFor(Duration.ZERO).build();
      assertThatThrownBy(() -> client.session().save(EVENT))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining(gateway.url() + ": no answer in 300 ms");
    }
  }

  @Test
  void splitsWritesAtBothLimits() throws IOException {
    try (var gateway = new ScriptedGateway()) {
      Session session = client(gateway).build().session();
      Event large = Event.of(1, 2, Instant.EPOCH).edit(3, "x".repeat(32_768));
      assertThat(session.save(Collections.nCopies(10_001, EVENT)).saved()).isEqualTo(10_001);
      assertThat(session.save(Collections.nCopies(256, large)).saved()).isEqualTo(256);
      assertThat(gateway.seen)
          .map(seen -> seen.body().lines().count())
          .containsExactly(10_000L, 1L, 255L, 1L);
    }
  }

  @Test
  void aLinkThatCarriesNoWholeWriteInTimeGetsSmallerRequests() throws Exception {
    List<Event> events =
        LongStream.range(0, 300)
            .mapToObj(id -> Event.of(1, id, Instant.EPOCH).edit(3, "x".repeat(1000)))
            .toList();
    try (var gateway = new ScriptedGateway()) {
      gateway.longestBody = 200_000;
      Feedshift.Builder builder =
          client(gateway).attemptTimeout(Duration.ofSeconds(1)).retryFor(Duration.ofSeconds(15));
      assertThat(builder.build().session().save(events).saved()).isEqualTo(events.size());
      gateway.seen.clear();

      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      try (Batcher batcher = builder.build().batcher()) {
        // Its thread cannot take any until all are queued.
        synchronized (batcher) {
          for (Event event : events) {
            outcomes.add(batcher.add(event));
          }
        }
      }
      assertThat(outcomes).allMatch(outcome -> outcome.getNow("").startsWith("after-"));
      assertThat(gateway.seen.stream().flatMap(seen -> seen.body().lines()).distinct().toList())
          .isEqualTo(events.stream().map(Event::toString).toList());
    }
  }

  @Test
  void aBatcherKeepsTheOrderAndDrainsOnClose() throws Exception {
    List<Event> events =
        LongStream.range(0, 25_000)
            .mapToObj(id -> Event.of(1, id, Instant.EPOCH).follow(3))
            .toList();
    try (var gateway = new ScriptedGateway()) {
      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      Batcher batcher = client(gateway).build().batcher();
      for (Event event : events) {
        outcomes.add(batcher.add(event));
      }
      batcher.close();
      assertThat(outcomes).allMatch(outcome -> outcome.getNow("").startsWith("after-"));
      assertThat(gateway.seen.stream().flatMap(seen -> seen.body().lines()).toList())
          .isEqualTo(events.stream().map(Event::toString).toList());
      assertThat(gateway.seen).hasSizeLessThan(events.size());
      assertThatThrownBy(() -> batcher.add(EVENT)).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void aBatcherDropsAtOnceAllThatARefusalNames() throws Exception {
    List<Event> events =
        LongStream.range(0, 7).mapToObj(id -> Event.of(1, id, Instant.EPOCH).follow(3)).toList();
    try (var gateway = new ScriptedGateway(400, 400)) {
      gateway.problems.add("{\"position\":1,\"also\":[2,5],\"field\":\"time\"}");
      gateway.problems.add("{\"position\":2,\"field\":\"user\"}");
      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      try (Batcher batcher = client(gateway).build().batcher()) {
        synchronized (batcher) {
          for (Event event : events) {
            outcomes.add(
                batcher
                    .add(event)
                    .handle((token, e) ->
                        e instanceof RefusedException refusal ? refusal.field() : ""));
          }
        }
      }
      assertThat(outcomes)
          .map(CompletableFuture::join)
          .containsExactly("", "time", "time", "", "user", "time", "");
      assertThat(gateway.seen).hasSize(3);
      assertThat(gateway.seen.get(2).body().lines())
          .containsExactly(
              events.get(0).toString(), events.get(3).toString(), events.get(6).toString());
    }
  }

  @Test
  void aTypeThatAnOlderGatewayRefusesWaitsForTheUpgrade() throws IOException {
    try (var gateway = new ScriptedGateway(400)) {
      gateway.problems.add("{\"position\":0,\"field\":\"type\"}");
      Event comment = Event.of(1, 1, Instant.EPOCH).comment(new PostId(2, 3), "Agreed");
      assertThatThrownBy(() -> client(gateway).build().session().save(comment))
          .isInstanceOfSatisfying(
              RefusedException.class, refusal -> assertThat(refusal.status()).isEqualTo(501));
    }
  }

  @Test
  void whatARefusedAttemptSavedIsNoDuplicateEvenIfRequestsThenShrink() throws IOException {
    try (var gateway = new ScriptedGateway(429, 413, 409, 409)) {
      String repeats = "{\"saved\":0,\"duplicates\":2,\"conflicts\":[0]}";
      gateway.problems.addAll(List.of("{\"saved\":3}", "{}", repeats, repeats));
      assertThat(client(gateway).build().session().save(Collections.nCopies(6, EVENT)))
          .isEqualTo(new Receipt(3, 1, List.of(0, 3)));
    }
  }

  @Test
  void anEventThatAProxyFindsTooLargeFailsAlone() throws Exception {
    try (var gateway = new ScriptedGateway(413, 200, 413)) {
      assertOnlyTheLongOneFails(gateway, 30_000);
    }
  }

  @Test
  void anEventFarAboveTheLimitsIsNeverSent() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      assertOnlyTheLongOneFails(gateway, 2_000_000);
      assertThat(gateway.seen).map(Seen::body).containsExactly(EVENT + "\n", EVENT + "\n");
    }
  }

  private static void assertOnlyTheLongOneFails(ScriptedGateway gateway, int length)
      throws InterruptedException {
    Event large = Event.of(1, 2, Instant.EPOCH).edit(3, "x".repeat(length));
    List<CompletableFuture<Integer>> statuses = new ArrayList<>();
    try (Batcher batcher = client(gateway).build().batcher()) {
      synchronized (batcher) {
        for (Event event : List.of(EVENT, large, EVENT)) {
          statuses.add(
              batcher
                  .add(event)
                  .handle((token, e) -> e == null ? 200 : ((RefusedException) e).status()));
        }
      }
    }
    assertThat(statuses).map(CompletableFuture::join).containsExactly(200, 413, 200);
  }

  private static Feedshift.Builder client(ScriptedGateway gateway) {
    return Feedshift.builder(List.of(gateway.url()), "token");
  }
}
