package feedshift.gateway.routing;

import static feedshift.gateway.routing.Standing.READS;
import static feedshift.gateway.routing.Standing.WRITES;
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
import org.jspecify.annotations.Nullable;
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
    assertThat(headers(0))
        .isEqualTo(Map.of("Feedshift-Serves", "reads", "Feedshift-Weights", "reads=100, writes=0"));
    assertThat(headers(7))
        .isEqualTo(
            Map.of("Feedshift-Serves", "writes", "Feedshift-Weights", "reads=0, writes=100"));
    assertThat(whyNot(0, READS)).isNull();
    assertThat(whyNot(0, WRITES)).contains("meant for reads");
    assertThat(whyNot(7, READS)).contains("meant for writes");
  }

  @Test
  void aStarvedGatewayStandsAsideWithinASecondUntilItIsWell() {
    starve(700, Map.of(2, 20, 7, 20));
    for (int look = 0; look < 50; look++) {
      assertThat(aside()).containsExactly(2, 7);
      starve(100, Map.of(2, 20, 7, 20));
    }
    assertThat(weights(READS)).containsExactly(100, 100, 0, 100, 100, 100, 0, 0);
    assertThat(whyNot(2, READS)).contains("short of CPU");

    starve(5000, Map.of());
    assertThat(aside()).isEmpty();
    assertThat(weights(READS).get(2)).as("it returns by degrees").isLessThan(100);
    starve(2000, Map.of());
    assertThat(weights(READS).get(2)).isEqualTo(100);
  }

  @Test
  void aGatewayThatIsALittleLateKeepsAPartOfItsShare() {
    starve(3000, Map.of(1, 7));
    assertThat(weights(READS).get(1)).isBetween(15, 60);
    assertThat(standings.get(1).whyNotFor(READS, Standing.FULL_SHARE)).contains("short of CPU");
  }

  @Test
  void gatewaysForReadsTakeTheWritesWhileThoseForWritesAreStarved() {
    starve(1500, Map.of(6, 25, 7, 25));
    assertThat(weights(WRITES)).containsExactly(100, 100, 100, 100, 100, 100, 0, 0);
    assertThat(weights(READS)).containsExactly(100, 100, 100, 100, 100, 100, 0, 0);
    assertThat(whyNot(0, WRITES)).isNull();
    starve(9000, Map.of());
    assertThat(weights(WRITES)).containsExactly(0, 0, 0, 0, 0, 0, 100, 100);
  }

  @Test
  void allGatewaysForReadsHelpThoughSomeAreALittleLate() {
    starve(3000, Map.of(0, 6, 1, 6, 2, 6, 6, 30, 7, 30));
    assertThat(weights(WRITES).subList(0, READERS)).allMatch(weight -> weight >= 40);
  }

  @Test
  void theKindsStayApartWhileGatewaysAreOnlyALittleLate() {
    starve(3000, Map.of(6, 9, 7, 9));
    assertThat(weights(WRITES).subList(0, READERS)).containsOnly(0);
  }

  @Test
  void theLoadDoesNotPileUpOnTheFewThatAreSound() {
    starve(3000, Map.of(0, 15, 1, 35, 2, 25, 3, 20, 4, 30, 6, 30, 7, 30));
    List<Integer> weights = weights(READS);
    assertThat(weights.stream().mapToInt(it -> it).sum()).isGreaterThan(380);
    assertThat(List.of(1, 4, 2, 3, 0, 5).stream().map(weights::get).toList()).isSorted();
    assertThat(weights.get(1)).isLessThan(40);
  }

  @Test
  void oneThatFillsItsHotSetStandsAsideUnlessAllDo() {
    Arrays.fill(isWarming, true);
    starve(2000, Map.of());
    assertThat(aside()).isEmpty();
    IntStream.range(0, GATEWAYS).forEach(node -> isWarming[node] = node == 3);
    starve(3000, Map.of());
    assertThat(aside()).containsExactly(3);
    isWarming[3] = false;
    starve(3000, Map.of());
    assertThat(aside()).isEmpty();
  }

  @Test
  void gatewaysForWritesTakeNoReadsFromThoseThatCopyAHotSet() {
    Arrays.fill(isWarming, 1, READERS, true);
    starve(2000, Map.of());
    assertThat(weights(READS).subList(READERS, GATEWAYS)).containsOnly(0);
    Arrays.fill(isWarming, false);
    for (int look = 0; look < 20; look++) {
      starve(200, Map.of());
      assertThat(weights(READS).subList(READERS, GATEWAYS)).containsOnly(0);
    }
  }

  @Test
  void noneStandsAsideWhenAllAreStarved() {
    Map<Integer, Integer> all = new HashMap<>();
    IntStream.range(0, GATEWAYS).forEach(node -> all.put(node, 20 + node));
    starve(3000, all);
    assertThat(aside()).isEmpty();
    assertThat(weights(WRITES).subList(0, READERS)).containsOnly(0);
  }

  @Test
  void gatewaysThatAreDownOrNotReadyUseUpTheThird() {
    world.kill(0);
    starve(2000, Map.of(2, 20));
    assertThat(aside()).containsExactly(2);
    assertThat(weights(READS).subList(READERS, GATEWAYS)).containsOnly(0);
    isUnready[1] = true;
    starve(1500, Map.of(2, 20));
    assertThat(weights(READS).subList(READERS, GATEWAYS)).allMatch(weight -> weight > 40);
    isUnready[6] = true;
    isUnready[7] = true;
    starve(1500, Map.of(2, 20));
    assertThat(weights(READS).get(2)).isEqualTo(100);
  }

  @Test
  void oneThatIsLateBecauseOfItsLoadSettlesAtWhatItCanTake() {
    int node = READERS - 1;
    List<Integer> seen = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      seen.add(weights(READS).get(node));
      // It is on time with up to 40% of a share, and frozen for half the time with a whole one.
      starve(2 * PERIOD_MS, Map.of(node, Math.max(0, seen.getLast() - 32) * 24 / 68));
    }
    assertThat(seen.subList(300, 600))
        .allMatch(weight -> weight >= 20 && weight < Standing.FULL_SHARE);
  }

  private @Nullable String whyNot(int node, String traffic) {
    return standings.get(node).whyNotFor(traffic, Standing.SOME_SHARE);
  }

  private List<Integer> weights(String traffic) {
    return IntStream.range(0, GATEWAYS)
        .mapToObj(node -> String.valueOf(headers(node).get("Feedshift-Weights")))
        .map(header -> Integer.valueOf(header.replaceAll(".*" + traffic + "=(\\d+).*", "$1")))
        .toList();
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
