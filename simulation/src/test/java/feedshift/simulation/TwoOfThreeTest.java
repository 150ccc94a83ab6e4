package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One log and control node is dead, and another one restarts. */
class TwoOfThreeTest {
  private static final long HEAP = 256 << 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theSideServesAgainAfterEachCleanRestart(int dead) {
    Scenario.play(
        dead,
        HEAP,
        s ->
            s.clients.excusing(() -> {
              int[] nodes = s.east(Role.LOG);
              s.cluster.kill(nodes[dead]);
              for (int step = 1; step <= 2; step++) {
                int node = nodes[(dead + step) % 3];
                s.runMillis(2000);
                s.cluster.stop(node);
                s.runMillis(5000);
                s.cluster.start(node);
                s.app.save(Dc.EAST, s.app.photo(Scenario.AUTHOR, step));
                long photos = step;
                s.inBothOnceFresh(dc ->
                    assertThat(s.app.counter(dc, Scenario.OF_AUTHOR, "photos")).isEqualTo(photos));
              }
              s.cluster.start(nodes);
            }));
  }

  @Test
  void afterARebootEvery503NamesTheCommandThatEndsTheWait() {
    Scenario.play(
        1,
        HEAP,
        s ->
            s.clients.excusing(() -> {
              int[] nodes = s.east(Role.LOG);
              s.cluster.kill(nodes[0]);
              s.world.powerLoss(nodes[1]);
              s.cluster.start(nodes[1]);
              s.runMillis(10_000);

              Http.Call write = App.write(List.of(s.app.photo(Scenario.AUTHOR, 1)));
              for (Http.Call call :
                  List.of(App.read("/readyz"), App.read(Scenario.READERS_FEED), write)) {
                Http.Reply reply = s.app.once(Dc.EAST, call);
                assertThat(reply.status()).isEqualTo(503);
                assertThat(reply.text())
                    .contains("feedshift nodes replace " + s.cluster.name(nodes[0]));
              }
              s.cluster.start(nodes);
            }));
  }
}
