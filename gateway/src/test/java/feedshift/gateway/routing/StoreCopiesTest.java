package feedshift.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.api.PromptReads;
import feedshift.core.api.StoreApi;
import feedshift.gateway.Fixtures;
import feedshift.gateway.GatewayParts;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a gateway's calls get around replicas that stall, starve or trail. */
class StoreCopiesTest {
  private static final int[] COPIES = Fixtures.ROWS;
  private static final Route ROUTE = new Route(COPIES);
  private static final Duration ONE_WAY = Duration.ofNanos(1_500_000);
  private static final double ROUND_TRIP_MS = 3.1;

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(Fixtures.GATEWAY);
  private final Loop loop = host.newLoop("reads");
  private final GatewayNode node = GatewayParts.start(host, loop, Fixtures.LAYOUT).node();
  private final HedgeTimer timer = new HedgeTimer(host, loop);
  private final Replicas<StoreApi.RatingQuery, StoreApi.Rating> untied =
      new Replicas<>(node, loop, timer, Detour.RATING);
  private final Replicas<LogApi.OwnWritesQuery, LogApi.OwnWrites> tied =
      new Replicas<>(node, loop, timer, LogApi.OWN_WRITES);

  private final int[] calls = new int[COPIES.length];
  private final boolean[] isInDoubt = new boolean[COPIES.length];
  private final List<CompletableFuture<StoreApi.Rating>> applied = new ArrayList<>();
  private final List<Double> millis = new ArrayList<>();
  private int inconclusive;

  StoreCopiesTest() {
    for (int copy : COPIES) {
      world.setDelay(Fixtures.GATEWAY, copy, ONE_WAY, Duration.ZERO);
      world.setDelay(copy, Fixtures.GATEWAY, ONE_WAY, Duration.ZERO);
      applied.add(CompletableFuture.completedFuture(new StoreApi.Rating(0, 0)));
    }
  }

  @Test
  void aReadDoesNotWaitAtCopiesThatTrailWhileAnotherHasItsCut() {
    start(true);
    run(1000, this::read, _ -> {});
    run(
        5000,
        this::read,
        milli -> {
          if (milli % 250 == 0) {
            trail(milli / 250 % 3, 200);
            trail((milli / 250 + 1) % 3, 200);
          }
        });
    assertThat(slowest()).isLessThan(3 * ROUND_TRIP_MS);
    assertThat(slowerThan(ROUND_TRIP_MS)).isLessThan(5000 / 20);
  }

  @Test
  void whenAllTrailTheFirstToCatchUpAnswers() {
    start(true);
    run(1000, this::read, _ -> {});
    trail(0, 400);
    trail(1, 50);
    trail(2, 400);
    run(300, this::read, _ -> {});
    assertThat(slowest()).isBetween(45.0, 55.0);
  }

  @Test
  void copiesThatAllTrailDoNotEachGetEveryRead() {
    start(true);
    run(1000, this::read, _ -> {});
    IntStream.range(0, COPIES.length).forEach(copy -> trail(copy, 95));
    run(100, turn -> IntStream.range(0, 10).forEach(_ -> read(turn)), _ -> {});
    assertThat(calls[0] + calls[1] + calls[2])
        .as("without a bound, five for each")
        .isBetween(1000, 2200);
  }

  @Test
  void sevenCopiesShareTheReadsOfALostOneEvenly() {
    Route withoutTheFirst = new Route(IntStream.range(0, 7).toArray(), ~1);
    int[] reads = new int[7];
    for (int turn = 0; turn < 420; turn++) {
      reads[untied.choose(withoutTheFirst, 0, turn, world.nanoTime())]++;
    }
    assertThat(reads).containsExactly(0, 70, 70, 70, 70, 70, 70);
  }

  @Test
  void copiesOfAnOlderReleaseStillAnswer() {
    start(false);
    run(1000, this::read, _ -> {});
    run(1000, this::read, _ -> {});
    assertThat(slowest()).isLessThan(2 * ROUND_TRIP_MS);
  }

  @Test
  void aStarvedCopyGetsOnlyProbesFromASecondOnUntilItIsWell() {
    start(true);
    run(1000, this::read, _ -> {});
    run(1000, this::read, this::starveTheFirst);
    run(10_000, this::read, this::starveTheFirst);
    assertThat(slowerThan(ROUND_TRIP_MS)).isZero();
    assertThat(calls[0]).isLessThan(110);
    run(7000, this::read, _ -> {});
    run(1000, this::read, _ -> {});
    assertThat(calls[0]).isGreaterThan(300);
  }

  @Test
  void aTiedCallLosesNoTimeToOneStall() {
    start(true);
    run(1000, this::askForOwnWrites, _ -> {});
    run(
        6000,
        this::askForOwnWrites,
        milli -> {
          if (milli % 500 == 0) {
            freeze(milli / 500 % 3, 20);
          }
        });
    assertThat(slowerThan(ROUND_TRIP_MS)).isZero();
  }

  @Test
  void twoFollowersInDoubtWaitForTheLeaderButNotForLong() {
    start(true);
    isInDoubt[1] = true;
    isInDoubt[2] = true;
    world.setDelay(COPIES[0], Fixtures.GATEWAY, ONE_WAY.plusNanos(500_000), Duration.ZERO);
    run(1000, this::askForOwnWrites, _ -> {});
    run(1000, this::askForOwnWrites, _ -> {});
    assertThat(inconclusive).isZero();
    freeze(0, 2000);
    run(100, this::askForOwnWrites, _ -> {});
    assertThat(inconclusive).isEqualTo(100);
    assertThat(slowest()).isLessThan(3 * ROUND_TRIP_MS);
  }

  @Test
  void callsAreTiedOnlyWhileReplicasStall() {
    start(true);
    run(2000, this::askForOwnWrites, _ -> {});
    run(1000, this::askForOwnWrites, _ -> {});
    assertThat(calls[0] + calls[1] + calls[2]).isBetween(2000, 2050);

    IntConsumer stalls =
        milli -> {
          if (milli % 300 == 0) {
            freeze(milli / 300 % 3, 20);
          }
        };
    run(3000, this::askForOwnWrites, stalls);
    assertThat(slowest()).as("hedges catch the first stalls").isLessThan(3 * ROUND_TRIP_MS);
    run(3000, this::askForOwnWrites, stalls);
    assertThat(slowerThan(ROUND_TRIP_MS)).isZero();

    run(6000, this::askForOwnWrites, _ -> {});
    run(1000, this::askForOwnWrites, _ -> {});
    assertThat(calls[0] + calls[1] + calls[2]).isBetween(2000, 2050);
  }

  @Test
  void twoFollowersInDoubtAreSettledByTheLeaderWithoutATie() {
    start(true);
    run(2000, this::askForOwnWrites, _ -> {});
    isInDoubt[0] = true;
    isInDoubt[1] = true;
    run(1000, this::askForOwnWrites, _ -> {});
    assertThat(inconclusive).isZero();
    assertThat(slowest()).isLessThan(2 * ROUND_TRIP_MS);
  }

  @Test
  void callsAreNotTiedInAnOverload() {
    start(true);
    run(1000, this::askForOwnWrites, _ -> {});
    run(
        1,
        _ -> {},
        _ ->
            loop.execute(() -> {
              for (int turn = 0; turn < 1000; turn++) {
                askForOwnWrites(turn);
              }
            }));
    assertThat(calls[0] + calls[1] + calls[2]).isBetween(2000, 2100);
  }

  @Test
  void callsAreNotTiedWhileAllReplicasAreSlow() {
    start(true);
    IntStream.of(COPIES)
        .forEach(
            copy -> world.setDelay(copy, Fixtures.GATEWAY, Duration.ofMillis(14), Duration.ZERO));
    run(1000, this::askForOwnWrites, _ -> {});
    run(1000, this::askForOwnWrites, _ -> {});
    assertThat(calls[0] + calls[1] + calls[2]).isBetween(2000, 2100);
  }

  private void start(boolean knowsPromptReads) {
    for (int i = 0; i < COPIES.length; i++) {
      int copy = i;
      Host its = world.host(COPIES[copy]);
      its.serve(
          StoreApi.RATING,
          (_, _) -> {
            calls[copy]++;
            return applied.get(copy);
          });
      its.serve(
          LogApi.OWN_WRITES,
          (_, _) -> {
            calls[copy]++;
            return CompletableFuture.completedFuture(
                new LogApi.OwnWrites(
                    List.of(), 0, isInDoubt[copy] ? 1 : 2, isInDoubt[copy] ? 2 : 0));
          });
      if (knowsPromptReads) {
        its.serve(
            PromptReads.of(StoreApi.RATING),
            (_, _) -> {
              calls[copy]++;
              return applied.get(copy).isDone()
                  ? applied.get(copy)
                  : CompletableFuture.failedFuture(
                      new Refused(Refused.Reason.NOT_READY, "it trails"));
            });
      }
    }
  }

  private void trail(int copy, int forMillis) {
    CompletableFuture<StoreApi.Rating> later = new CompletableFuture<>();
    applied.set(copy, later);
    world.after(Duration.ofMillis(forMillis), () -> later.complete(new StoreApi.Rating(0, 0)));
  }

  private void starveTheFirst(int milli) {
    if (milli % 47 == 0) {
      freeze(0, 20);
    }
  }

  private void freeze(int copy, int forMillis) {
    world.pause(COPIES[copy]);
    world.after(Duration.ofMillis(forMillis), () -> world.resume(COPIES[copy]));
  }

  private void read(int turn) {
    HedgedCall.any(
        untied,
        ROUTE,
        turn,
        new StoreApi.RatingQuery(1, 1, 7, null),
        timed(),
        StoreCopiesTest::fail);
  }

  private void askForOwnWrites(int turn) {
    Consumer<List<LogApi.OwnWrites>> count =
        answers -> inconclusive += LogApi.OwnWrites.areConclusive(answers) ? 0 : 1;
    HedgedCall.majority(
        tied,
        ROUTE,
        turn,
        new LogApi.OwnWritesQuery(0, 1, 0, false),
        count.andThen(timed()),
        StoreCopiesTest::fail);
  }

  private static void fail(Refused refusal) {
    throw new AssertionError(refusal);
  }

  private <R> Consumer<R> timed() {
    long began = world.nanoTime();
    return _ -> millis.add((world.nanoTime() - began) / 1e6);
  }

  /** Makes a call in each millisecond, and keeps the figures of only those. */
  private void run(int forMillis, IntConsumer call, IntConsumer faults) {
    millis.clear();
    Arrays.fill(calls, 0);
    inconclusive = 0;
    for (int milli = 0; milli < forMillis; milli++) {
      int turn = milli / 8;
      faults.accept(milli);
      loop.execute(() -> call.accept(turn));
      world.runFor(Duration.ofMillis(1));
    }
    world.runFor(Duration.ofMillis(20));
    assertThat(millis).hasSizeGreaterThanOrEqualTo(forMillis);
  }

  private double slowest() {
    return millis.stream().max(Double::compare).orElseThrow();
  }

  private long slowerThan(double limit) {
    return millis.stream().filter(took -> took > limit).count();
  }
}
