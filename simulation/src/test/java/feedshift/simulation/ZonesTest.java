package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones are lost alone, among other faults, and beside an operator's procedures. */
class ZonesTest {
  /** Four log nodes, five row nodes and two hubs, in three zones. */
  private static final Shape UNEVEN =
      new Shape(
              4,
              4,
              4,
              5,
              1,
              false,
              2,
              64 << 10,
              25,
              Duration.ofMillis(60),
              Duration.ofMillis(1),
              Duration.ofMillis(20))
          .with(new Shape.Scale(1, 0, 0, 2));

  private static void loseEachZoneInTurn(UnaryOperator<ClusterConfig> file) {
    Trial.play(
        1,
        _ -> UNEVEN,
        file,
        trial -> {
          trial.clients.setRate(40);
          trial.operator.reach("start", "moved");
          for (int node : trial.cluster.nodes(Dc.EAST, Role.CONTROL)) {
            ZoneLoss.strike(trial, node, node % 2 == 0);
          }
        });
  }

  @Test
  void eachZoneIsLostWithItsDisksAndNoCallFails() {
    loseEachZoneInTurn(Zoning::deployed);
  }

  @Test
  void theSameMachinesDoNotSurviveUnlessTheFileNamesTheirZones() {
    assertThatThrownBy(() -> loseEachZoneInTurn(file -> file)).isInstanceOf(Trial.Failure.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000_000, 3_000_001, -3_000_002})
  void everyPromiseHoldsAmongOtherFaults(long seed) {
    assertThat(Trial.random(seed).cluster.diary.counts().keySet())
        .anyMatch(counted -> counted.startsWith("fault: a zone alone"));
  }
}
