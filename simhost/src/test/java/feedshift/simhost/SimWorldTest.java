package feedshift.simhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.runtime.Refused.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimWorldTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Method<Note, Note> ECHO = Method.of(1, "echo", Note.class, Note.class);

  record Note(long value) {}

  private final SimWorld world = new SimWorld(1);
  private final List<Long> arrived = new ArrayList<>();

  @Test
  void aSeedRepeatsItsRun() {
    assertThat(traceOfBusyRun(5)).isEqualTo(traceOfBusyRun(5)).isNotEqualTo(traceOfBusyRun(6));
  }

  @Test
  void requestsKeepTheirOrderThroughJitterAndAPause() {
    world.boot(1, this::serveEcho);
    world.setDelay(0, 1, Duration.ZERO, Duration.ofMillis(50));
    world.pause(1);
    Loop loop = world.host(0).newLoop("sender");
    IntStream.range(0, 100).forEach(i -> loop.execute(() -> loop.send(1, ECHO, new Note(i))));
    world.runFor(Duration.ofMillis(45));
    assertThat(arrived).isEmpty();
    world.resume(1);
    world.runFor(SECOND);
    assertThat(arrived).hasSize(100).isSorted();
  }

  @Test
  void aCutIsOneWayAndSilent() {
    world.boot(1, this::serveEcho);
    world.cut(1, 0);
    assertThat(refusal()).isEqualTo(Reason.TIMEOUT);
    assertThat(arrived).hasSize(1);
    world.heal(1, 0);
    assertThat(world.call(0, 1, ECHO, new Note(7))).isEqualTo(new Note(7));
  }

  @Test
  void aKilledNodeRefusesItsCallsAndRunsNothingMore() {
    world.boot(
        1,
        host -> {
          host.serve(ECHO, (_, _) -> new CompletableFuture<>());
          host.newLoop("timer").schedule(SECOND, () -> arrived.add(1L));
        });
    world.after(Duration.ofMillis(10), () -> world.kill(1));
    assertThat(refusal()).isEqualTo(Reason.UNREACHABLE);
    assertThat(refusal()).isEqualTo(Reason.UNREACHABLE);
    world.boot(1, _ -> {});
    assertThat(refusal()).isEqualTo(Reason.NOT_READY);
    world.runFor(SECOND.multipliedBy(2));
    assertThat(arrived).isEmpty();
  }

  @Test
  void aCrashFailsTheRunUnlessAHookTakesIt() {
    world
        .host(1)
        .workers()
        .execute(() -> {
          throw new IllegalStateException("a bug");
        });
    assertThatThrownBy(() -> world.runFor(SECOND))
        .hasMessageContaining("seed 1")
        .hasRootCauseMessage("a bug");
    world.onCrash((node, _) -> world.boot(node, this::serveEcho));
    world.host(1).crash(new IllegalStateException());
    world.runFor(SECOND);
    assertThat(world.call(0, 1, ECHO, new Note(7))).isEqualTo(new Note(7));
  }

  @Test
  void aPowerCutStopsATaskHalfway() {
    world.disk(1).cutPowerAfter(1);
    world.boot(
        1,
        host -> {
          host.disk().open("first");
          host.disk().open("second");
        });
    assertThat(world.isUp(1)).isFalse();
    assertThat(world.disk(1).list()).doesNotContain("second");
  }

  @Test
  void aPowerCutInsideAFutureIsNoCrash() {
    Host host = world.host(1);
    world.disk(1).cutPowerAfter(0);
    var _ =
        CompletableFuture.runAsync(() -> host.disk().open("first"), host.workers())
            .whenComplete((_, failure) -> host.crash(failure.getCause()));
    world.runFor(SECOND);
    assertThat(world.isUp(1)).isFalse();
  }

  @Test
  void aClockJumpMovesOneWallClockOnly() {
    long before = world.host(0).nanoTime();
    world.jumpClock(0, Duration.ofSeconds(-5));
    assertThat(world.host(1).wallMillis() - world.host(0).wallMillis()).isEqualTo(5000);
    assertThat(world.host(0).nanoTime()).isEqualTo(before);
  }

  private void serveEcho(Host host) {
    host.serve(
        ECHO,
        (_, note) -> {
          arrived.add(note.value());
          return CompletableFuture.completedFuture(note);
        });
  }

  private Reason refusal() {
    try {
      throw new AssertionError("answered " + world.call(0, 1, ECHO, new Note(0), SECOND));
    } catch (Refused refusal) {
      return refusal.reason();
    }
  }

  private long traceOfBusyRun(long seed) {
    SimWorld busy = new SimWorld(seed);
    Consumer<Host> chatter =
        host -> {
          serveEcho(host);
          Loop loop = host.newLoop("chatter");
          loop.every(
              Duration.ofMillis(3),
              () ->
                  loop.call(
                      loop.random().nextInt(4),
                      ECHO,
                      new Note(loop.random().nextLong()),
                      SECOND,
                      _ -> host.background().execute(() -> {}),
                      _ -> {}));
        };
    for (int step = 0; step < 100; step++) {
      int node = busy.random().nextInt(4);
      switch (busy.random().nextInt(6)) {
        case 0 -> busy.powerLoss(node);
        case 1 -> busy.cut(node, busy.random().nextInt(4));
        case 2 -> busy.heal();
        case 3 -> busy.pause(node);
        default -> busy.boot(node, chatter);
      }
      busy.runFor(Duration.ofMillis(100));
    }
    return busy.traceHash();
  }
}
