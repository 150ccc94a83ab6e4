package feedshift.gateway.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.FlowApi;
import feedshift.core.api.FlowApi.Load;
import feedshift.core.flow.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The live writes of a gateway whose cluster is sized for 10,000 posts a second. */
class LaneTest {
  private static final long POST = Load.POST.assumedNanos;
  private static final long PEAK_POSTS = 10_000;
  private static final double PEAK_RATE = PEAK_POSTS * POST / 1000.0;

  private final Lane lane = new Lane(new Window(2 * PEAK_POSTS * POST, 0, 0), () -> true, 0);
  private final ArrayDeque<Runnable> inTheLog = new ArrayDeque<>();
  private boolean isSideBehind;
  private long now;
  private long work;
  private Runnable eachTick = () -> {};

  /** Sends a batch of posts every 10 ms, unless it is told otherwise. */
  private final class Caller {
    final int posts;
    String address = "app";
    long everyMillis = 10;
    int connections = Integer.MAX_VALUE;
    long longestWaitMillis;
    long saved;
    long refused;

    Caller(int posts) {
      this.posts = posts;
    }

    Caller every(long millis) {
      everyMillis = millis;
      return this;
    }

    Caller from(String address) {
      this.address = address;
      return this;
    }

    /** Has it send as soon as it is answered, on each of so many connections. */
    Caller on(int connections) {
      this.connections = connections;
      everyMillis = 0;
      return this;
    }

    void sendWhatIsDue() {
      int due = everyMillis == 0 ? Math.min(connections, 5) : now % everyMillis == 0 ? 1 : 0;
      for (int i = 0; i < due; i++) {
        send();
      }
    }

    private void send() {
      long sent = now;
      connections--;
      Lane.Caller caller = Lane.Caller.of(address, posts);
      long weight = posts * POST;
      LongUnaryOperator pass =
          _ -> {
            connections++;
            saved += posts;
            work += weight;
            inTheLog.add(() -> lane.settled(caller, 0, weight, weight, now));
            longestWaitMillis = Math.max(longestWaitMillis, now - sent);
            return weight;
          };
      Runnable refuse =
          () -> {
            connections++;
            refused++;
          };
      lane.add(new Lane.Write(caller, 0, now + 6000, pass, refuse));
    }
  }

  /** Returns the first caller. */
  private Caller run(int seconds, Caller... callers) {
    for (int turn = 0; turn < 100 * seconds; turn++) {
      now += 10;
      Stream.of(callers).forEach(Caller::sendWhatIsDue);
      while (!inTheLog.isEmpty()) {
        inTheLog.remove().run();
      }
      if (turn % 5 == 0) {
        eachTick.run();
        lane.window.heard(0, FlowApi.LIVE_WINDOW_MILLIS, now);
        lane.tick(now, isSideBehind ? PEAK_RATE : lane.easedRate());
      }
    }
    return callers[0];
  }

  @Test
  void nobodyWaitsWhileTheStoresKeepUpAndNoSideTrails() {
    run(20, new Caller(1));
    Caller surge = run(3600, new Caller(100), new Caller(100));

    assertThat(surge.longestWaitMillis).isZero();
    assertThat(surge.refused).isZero();
  }

  /** They may come from the other side, from another gateway, or back after a pause. */
  @ParameterizedTest
  @CsvSource({"0, 40", "0, 80", "20, 40", "20, 80", "61, 80", "20, 100"})
  void newCallersWithinThePeakAreNotHeldWhileASideTrails(int idleSeconds, int posts) {
    isSideBehind = true;
    run(idleSeconds, new Caller(1));
    Caller moved = run(60, new Caller(posts));

    assertThat(moved.refused).isZero();
    assertThat(moved.longestWaitMillis).isLessThan(200);
  }

  @Test
  void aSurgeKeepsToThePeakAndRefusesNoSmallerWrite() {
    isSideBehind = true;
    Caller modest = new Caller(6).every(20);
    Caller small = new Caller(5);
    Caller heavy = run(58, new Caller(100).on(1000), modest, small);

    assertThat((heavy.saved + modest.saved + small.saved) / 58).isBetween(9900L, 10_100L);
    assertThat(heavy.refused).isPositive();
    assertThat(modest.refused).isZero();
    assertThat(small.longestWaitMillis).isZero();
    isSideBehind = false;
    run(15, new Caller(1));
    assertThat(run(1, new Caller(100)).longestWaitMillis).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, app", "100, app", "20, other"})
  void aSurgeNeitherRefusesNorHoldsUpASteadyCaller(int posts, String address) {
    Caller steady = run(20, new Caller(20).every(500));
    isSideBehind = true;
    Caller surge = new Caller(posts).from(address).on(10_000);
    run(55, steady, surge, surge, surge);

    assertThat(surge.refused).isPositive();
    assertThat(steady.refused).isZero();
    assertThat(steady.longestWaitMillis).isLessThan(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusySteadyCallerKeepsItsRateBesideSurgesOfEverySize(boolean isLimited) {
    Caller steady = run(20, new Caller(40));
    isSideBehind = isLimited;
    Stream<Caller> surges =
        IntStream.range(6, 100).mapToObj(n -> new Caller(n).from("other").on(5));
    run(55, Stream.concat(Stream.of(steady), surges).toArray(Caller[]::new));

    assertThat(steady.refused).isZero();
    assertThat(steady.longestWaitMillis).isLessThan(300);
  }

  @Test
  void aFewConnectionsOnlyWait() {
    isSideBehind = true;

    assertThat(run(55, new Caller(100).on(32)).refused).isZero();
  }

  /** The other side applies 1.6 s of work in a second, and its word on that is 0.5 s late. */
  @Test
  void aSurgeGetsWhatTheOtherSideCanApplyAndTheUsualBatchesGoOn() {
    Caller steady = run(60, new Caller(20).every(50));
    List<Double> backlogs = new ArrayList<>(Collections.nCopies(10, 0.0));
    work = 0;
    eachTick =
        () -> {
          backlogs.add(Math.max(0, backlogs.getLast() + work / 1.6e6 - 50));
          work = 0;
          isSideBehind = backlogs.get(backlogs.size() - 10) > 500;
        };
    Caller surge = new Caller(100);
    run(120, steady, surge, surge);

    assertThat(Collections.max(backlogs)).isLessThan(1000);
    assertThat(surge.saved * POST / 120e9).isGreaterThan(1.2);
    assertThat(steady.refused).isZero();
    assertThat(steady.longestWaitMillis).isLessThan(300);
  }

  @Test
  void aLongPostIsNotRefusedForASurge() {
    isSideBehind = true;
    Caller surge = run(5, new Caller(100).on(1000));
    List<String> fates = new ArrayList<>();
    LongUnaryOperator take =
        _ -> {
          fates.add("taken");
          return 32 * POST;
        };
    lane.add(
        new Lane.Write(Lane.Caller.of("app", 1), 0, now + 6000, take, () -> fates.add("refused")));
    run(2, surge);

    assertThat(fates).containsExactly("taken");
  }
}
