package feedshift.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandingTest {
  private static final int READERS = 6;
  private static final int GATEWAYS = 8;
  private static final int PERIOD_MS = 47;

  private final SimWorld world = new SimWorld(1);
  private final List<Standing> standings = new ArrayList<>();
  private final boolean[] isUnready = new boolean[GATEWAYS];
  private final boolean[] isWarming = new boolean[GATEWAYS];

  StandingTest() {
    List<ClusterConfig.Node> nodes =
        IntStream.range(0, GATEWAYS)
            .mapToObj(
                i -> ClusterConfig.Node.unplaced("g" + i, Dc.EAST, List.of(Role.GATEWAY), 1, 64))
            .toList();
    Layout layout =
        new Layout(
            new ClusterConfig(
                    ClusterConfig.FORMAT, "app", "admin", "secret", 1, 1, 3, 20, 0, 0, nodes)
                .withWriteGateways(List.of("g6", "g7")));
    IntStream.range(0, GATEWAYS)
        .forEach(node -> {
          Loop loop = world.host(node).newLoop("gateway");
          standings.add(new Standing(world.host(node), layout));
          standings
              .getLast()
              .watch(loop, List.of(loop), () -> !isUnready[node], () -> isWarming[node]);
        });
    starve(2000, Map.of());
  }

  @Test
  void eachGatewaySaysWhichRequestsItIsFor() {
    assertThat(headers(0)).isEqualTo(Map.of("Feedshift-Serves", "reads"));
    assertThat(headers(7)).isEqualTo(Map.of("Feedshift-Serves", "writes"));
    assertThat(standings.get(0).whyNotFor(Standing.READS)).isNull();
    assertThat(standings.get(0).whyNotFor(Standing.WRITES)).contains("meant for reads");
    assertThat(standings.get(7).whyNotFor(Standing.READS)).contains("meant for writes");
  }

  @Test
  void aStarvedGatewayStandsAsideWithinASecondUntilItIsWell() {
    starve(700, Map.of(2, 20, 7, 20));
    for (int look = 0; look < 50; look++) {
      assertThat(aside()).containsExactly(2, 7);
      starve(100, Map.of(2, 20, 7, 20));
    }
    assertThat(standings.get(2).whyNotFor(Standing.READS)).contains("short of CPU");
    starve(2500, Map.of());
    assertThat(aside()).isEmpty();
  }

  @Test
  void onlyTheWorstThirdStandsAside() {
    starve(3000, Map.of(0, 15, 1, 35, 2, 25));
    assertThat(aside()).containsExactly(1, 2);
  }

  @Test
  void theWorstStaysAsideWhenTheOthersGetBusy() {
    starve(1000, Map.of(2, 35));
    starve(3000, Map.of(0, 22, 1, 22, 2, 35, 3, 22, 4, 22, 5, 22));
    assertThat(aside()).containsExactly(2);
  }

  @Test
  void oneThatFillsItsHotSetStandsAsideUnlessAllDo() {
    Arrays.fill(isWarming, true);
    starve(2000, Map.of());
    assertThat(aside()).isEmpty();
    IntStream.range(0, GATEWAYS).forEach(node -> isWarming[node] = node == 3);
    starve(500, Map.of());
    assertThat(aside()).containsExactly(3);
    isWarming[3] = false;
    starve(1500, Map.of());
    assertThat(aside()).isEmpty();
  }

  @Test
  void noneStandsAsideWhenAllAreStarved() {
    Map<Integer, Integer> all = new HashMap<>();
    IntStream.range(0, GATEWAYS).forEach(node -> all.put(node, 20 + node));
    starve(3000, all);
    assertThat(aside()).isEmpty();
  }

  @Test
  void gatewaysThatAreDownOrNotReadyUseUpTheThird() {
    world.kill(0);
    starve(2000, Map.of(2, 20));
    assertThat(aside()).containsExactly(2);
    isUnready[1] = true;
    starve(1500, Map.of(2, 20));
    assertThat(aside()).isEmpty();
  }

  @Test
  void oneThatIsStarvedOnlyUnderTrafficTriesEverMoreRarely() {
    int starvedWithTraffic = 0;
    for (int step = 0; step < 600; step++) {
      boolean hasTraffic = aside().isEmpty();
      starvedWithTraffic += hasTraffic && step >= 300 ? 1 : 0;
      starve(2 * PERIOD_MS, hasTraffic ? Map.of(READERS - 1, 20) : Map.of());
    }
    assertThat(starvedWithTraffic).isBetween(1, 15);
  }

  /** Freezes some nodes for so many milliseconds in each period. */
  private void starve(int millis, Map<Integer, Integer> frozenMs) {
    for (int passed = 0; passed < millis; passed += PERIOD_MS) {
      frozenMs.forEach((node, length) -> {
        world.pause(node);
        world.after(Duration.ofMillis(length), () -> world.resume(node));
      });
      world.runFor(Duration.ofMillis(PERIOD_MS));
    }
  }

  private List<Integer> aside() {
    return IntStream.range(0, GATEWAYS)
        .filter(node -> headers(node).containsKey("Feedshift-Avoid"))
        .boxed()
        .toList();
  }

  private Map<String, String> headers(int node) {
    Map<String, String> headers = new HashMap<>();
    standings.get(node).addHeaders(headers::put);
    return headers;
  }
}
