package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A balancer has nowhere to send calls if all gateways are unready at once, however briefly. */
class SteadyReadinessTest {
  private static final long HEAP = 64 << 20;

  @Test
  void gatewaysStayReadyWhileControlChangesItsLeader() {
    assertReadyThrough(s -> {
      for (int node : s.east(Role.CONTROL)) {
        s.cluster.kill(node);
        s.runMillis(1500);
        s.cluster.start(node);
        s.runMillis(6000);
      }
    });
  }

  @Test
  void gatewaysStayReadyWhileTheStoresStallForASecond() {
    assertReadyThrough(s -> {
      Arrays.stream(s.east(Role.LIST)).forEach(s.world::pause);
      s.runMillis(1000);
      Arrays.stream(s.east(Role.LIST)).forEach(s.world::resume);
      s.runMillis(1000);
    });
  }

  @Test
  void aLastingLossOfAShardEndsTheirReadiness() {
    Scenario.play(
        1,
        HEAP,
        s ->
            s.clients.excusing(() -> {
              s.cluster.kill(s.east(Role.LIST));
              s.runMillis(4200);
              assertThat(s.app.once(EAST, App.read("/readyz")).text()).contains("no live copy");
              s.cluster.start(s.east(Role.LIST));
              s.cluster.awaitReady(Duration.ofSeconds(30));
            }));
  }

  private static void assertReadyThrough(Consumer<Scenario> fault) {
    Scenario.play(
        1,
        HEAP,
        s -> {
          List<String> answers = new ArrayList<>();
          Runnable stop = s.app.watch(EAST, "/readyz", (reply, _) -> answers.add(reply.text()));
          s.clients.excusing(() -> fault.accept(s));
          stop.run();
          assertThat(answers.stream().distinct()).containsExactly("{\"status\":\"ready\"}");
        });
  }
}
