package feedshift.simulation;

import static feedshift.core.Dc.EAST;
import static feedshift.core.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the west must wait for the east's events, and when it must not. */
class FreshAbroadTest {
  private static final Http.Call POST = App.read(OF_AUTHOR + "/posts/1");

  /** A mirror or a control leader that is starved of CPU looks like this from outside. */
  @ParameterizedTest
  @EnumSource(names = {"LOG", "CONTROL"})
  void aLateEventIsWaitedFor(Role late) {
    play(s -> {
      holdUp(s, late);
      s.app.save(EAST, s.app.review(AUTHOR, 1, "late"));
      s.runMillis(3001);
      assertThat(s.app.once(WEST, POST).status()).isEqualTo(503);
      s.world.after(Duration.ofMillis(500), s.world::heal);
      assertThat(s.app.once(WEST, POST).status()).isEqualTo(200);
    });
  }

  @Test
  void aGatewaysOwnStallIsNotTakenForAPartition() {
    play(s -> {
      int[] gateways = s.cluster.nodes(WEST, Role.GATEWAY);
      Arrays.stream(gateways).forEach(s.world::pause);
      holdUp(s, Role.LOG);
      s.app.save(EAST, s.app.review(AUTHOR, 1, "late"));
      s.runMillis(5000);
      Arrays.stream(gateways).forEach(s.world::resume);
      assertThat(s.app.once(WEST, POST).status()).isEqualTo(503);
      s.world.heal();
    });
  }

  @Test
  void theWaitingResumesOnceAPartitionIsCaughtUp() {
    play(s -> {
      s.cluster.cutLink();
      s.runMillis(5000);
      s.world.heal();
      s.runMillis(4000);
      holdUp(s, Role.LOG);
      s.app.save(EAST, s.app.review(AUTHOR, 1, "late"));
      s.runMillis(3001);
      assertThat(s.app.once(WEST, POST).status()).isEqualTo(503);
      s.world.heal();
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1100, 1400, 1700, 2100, 2900, 8000})
  void aPartitionOfAnyLengthDelaysNoRead(int millis) {
    play(s -> {
      Runnable stopWatching = watchTheWestServe(s);
      s.cluster.cutLink();
      s.runMillis(millis);
      s.world.heal();
      s.runMillis(5000);
      stopWatching.run();
    });
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void anOutageInTheEastDelaysNoReadInTheWest(Role down) {
    play(s -> {
      Runnable stopWatching = watchTheWestServe(s);
      s.cluster.kill(s.east(down));
      s.runMillis(8000);
      s.cluster.start(s.east(down));
      s.runMillis(8000);
      stopWatching.run();
    });
  }

  @Test
  void aLinkThatStaysCutForTheLogAloneCountsAsAPartition() {
    play(s -> {
      holdUp(s, Role.LOG);
      s.app.save(EAST, s.app.review(AUTHOR, 1, "late"));
      s.runMillis(13_000);
      assertThat(s.app.once(WEST, POST).status()).isEqualTo(404);
      s.world.heal();
    });
  }

  private static Runnable watchTheWestServe(Scenario s) {
    return s.app.watch(
        WEST,
        OF_AUTHOR + "/counters",
        (reply, took) -> {
          assertThat(reply.status()).isEqualTo(200);
          assertThat(took).isLessThan(Duration.ofMillis(100));
        });
  }

  private static void holdUp(Scenario s, Role role) {
    s.world.partition(s.east(role), s.cluster.nodes(WEST, role));
  }

  private static void play(Consumer<Scenario> script) {
    for (long seed = 1; seed <= 3; seed++) {
      Scenario.play(
          seed,
          256 << 10,
          s -> {
            s.runMillis(1000 + s.world.random().nextInt(300));
            s.clients.excusing(() -> script.accept(s));
          });
    }
  }
}
