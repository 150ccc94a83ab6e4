package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.cli.cluster.FileEdits;
import feedshift.cli.cluster.NodeChanges;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones are lost alone, among other faults, and beside an operator's procedures. */
class ZonesTest {
  private static final long OVERLAPS = Overlap.FIRST_SEED + 3_000_000;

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
            ZoneLoss.strike(trial, node, node % 2 == 0, () -> {});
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
    assertThat(Trial.random(seed).cluster.diary.counts()).matches(ZonesTest::hasLostAZone);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2, 4})
  void aZoneIsLostWhileSeatsAndCopiesMoveToNewNodes(long offset) {
    Trial.play(OVERLAPS + offset, _ -> UNEVEN, ZonesTest::loseAZoneInAChangeOfMachines);
  }

  private static void loseAZoneInAChangeOfMachines(Trial trial) {
    Cluster cluster = trial.cluster;
    RandomGenerator random = trial.world.random().split();
    trial.clients.setRate(40);
    trial.operator.reach("start", "moved");
    int[] control = cluster.nodes(Dc.EAST, Role.CONTROL);
    ZoneLoss.strike(
        trial,
        control[random.nextInt(control.length)],
        random.nextBoolean(),
        () -> {
          renew(cluster, Role.LOG);
          renew(cluster, Role.ROW);
          trial.operator.command(Dc.EAST, "rebalance");
          trial.world.runFor(Duration.ofMillis(random.nextInt(2500)));
        });
    new Reseating(cluster).finish();
    trial.operator.rebalance(Dc.EAST, "east-row-0");
  }

  /** Adds a node in each zone, and drains all the others. */
  private static void renew(Cluster cluster, Role role) {
    int[] old = cluster.nodes(Dc.EAST, role);
    for (int zone = 0; zone < 3; zone++) {
      Node added = cluster.shape.node(Dc.EAST, Zoning.indexBeside(cluster, old[zone]), role);
      cluster.edit(file -> FileEdits.add(file, added));
    }
    List<String> names = IntStream.of(old).mapToObj(cluster::name).toList();
    cluster.edit(file -> NodeChanges.setDrained(file, names, role, true));
  }

  /** A few even or odd seeds that together draw every procedure. */
  private static List<Long> seedsForAllProcedures(int parity) {
    Set<Procedure> missing = EnumSet.allOf(Procedure.class);
    List<Long> seeds = new ArrayList<>();
    while (!missing.isEmpty()) {
      long seed =
          LongStream.range(0, 100)
              .mapToObj(number -> OVERLAPS + 2 * number + parity)
              .max(
                  Comparator.comparingLong(
                      it -> Overlap.proceduresOf(it).stream().filter(missing::contains).count()))
              .orElseThrow();
      assertThat(missing.removeAll(Overlap.proceduresOf(seed))).isTrue();
      seeds.add(seed);
    }
    return seeds;
  }

  /**
   * The odd seeds name and mend their zones meanwhile. The runs are long, so they go side by side.
   */
  @Test
  void everyPromiseHoldsBesideEachProcedure() {
    List<Long> seeds =
        Stream.of(0, 1).flatMap(parity -> seedsForAllProcedures(parity).stream()).toList();
    assertThat(seeds.parallelStream().map(seed -> Trial.random(seed).cluster.diary.counts()))
        .allMatch(ZonesTest::hasLostAZone)
        .anyMatch(counts -> counts.containsKey("clusters that named their zones"));
  }

  private static boolean hasLostAZone(Map<String, ?> counts) {
    return counts.keySet().stream().anyMatch(counted -> counted.startsWith("fault: a zone alone"));
  }
}
