package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.api.ShipApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Two troubles meet a move on small heaps, whose row nodes share their disks with the log. No write
 * may be refused. While the troubles last, the move ends or is blocked, and afterwards it ends.
 */
class TroubledMoveTest {
  private static final long MIB = 1 << 20;

  private enum Trouble {
    SMALL_DISKS,
    ROLLBACK_OF_A_SHARD,
    REBALANCE,
    DEAD_ROW_NODE,
    DEAD_LIST_NODE
  }

  /** The move is kept there until both troubles have begun. */
  private enum Stage {
    HELD,
    BACKFILL,
    THIRD_COPY
  }

  /** Ten seeds in a row have each pair of troubles once. */
  private static final List<List<Trouble>> PAIRS =
      Arrays.stream(Trouble.values())
          .flatMap(first ->
              Arrays.stream(Trouble.values())
                  .filter(second -> first.compareTo(second) < 0)
                  .map(second -> List.of(first, second)))
          .toList();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("feedshift.troubled.seeds", PAIRS.size()));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itEndsAndRefusesNoWrite(long seed) {
    long round = seed / PAIRS.size();
    Stage stage = Stage.values()[(int) ((seed % PAIRS.size() + round) % Stage.values().length)];
    List<Trouble> pair = PAIRS.get((int) (seed % PAIRS.size()));
    Trial.play(
        seed,
        TroubledMoveTest::drawShape,
        config -> deploy(config, stage == Stage.THIRD_COPY || round % 2 == 0),
        trial -> new Run(trial).play(stage, round / 6 % 2 == 0 ? pair.reversed() : pair));
  }

  private static Shape drawShape(RandomGenerator random) {
    return new Shape(
        random.nextInt(1, 4),
        4,
        3,
        4,
        1,
        false,
        random.nextInt(1, 3),
        (64L << 10) << random.nextInt(3),
        50,
        Duration.ofMillis(60),
        Duration.ofMillis(1),
        Duration.ofMillis(random.nextInt(2, 40)));
  }

  /** Three of the east's row nodes join the log nodes, and the fourth waits for a rebalance. */
  private static ClusterConfig deploy(ClusterConfig apart, boolean isOnOneMachine) {
    List<ClusterConfig.Node> nodes = new ArrayList<>();
    for (ClusterConfig.Node node : apart.nodes()) {
      if (node.dc() == EAST && node.roles().contains(Role.LOG)) {
        nodes.add(
            ClusterConfig.Node.unplaced(
                    node.name(), EAST, List.of(Role.LOG, Role.ROW), node.cores(), 0)
                .withAddress(node.name(), 0, 0, null)
                .withDataDir(node.name()));
      } else if (!node.name().matches("east-row-[0-2]")) {
        nodes.add(node);
      }
    }
    ClusterConfig config = Pairing.withPartner(apart.withNodes(nodes));
    return isOnOneMachine ? Shape.withRowsOnOneMachine(config) : config;
  }

  private static final class Run {
    private final Trial trial;
    private final Cluster cluster;
    private final Operator operator;
    private final RandomGenerator random;
    private final int[] rows;
    private final List<SimDisk> sharedDisks;

    Run(Trial trial) {
      this.trial = trial;
      cluster = trial.cluster;
      operator = trial.operator;
      random = trial.world.random().split();
      rows = cluster.nodes(EAST, Role.ROW);
      sharedDisks =
          IntStream.of(cluster.nodes(EAST, Role.LOG)).mapToObj(trial.world::disk).toList();
    }

    void play(Stage stage, List<Trouble> pair) {
      App app = new App(cluster);
      app.save(EAST, App.each(0, 200, id -> app.review(Scenario.CROWD + id, id, noise())));
      drain(List.of("east-row-3"));
      trial.clients.setRate(80);
      trial.world.runFor(Duration.ofSeconds(2));

      meet(stage, pair);
      boolean mayBeBlocked = pair.contains(Trouble.SMALL_DISKS);
      operator.await(
          EAST,
          shards ->
              shards
                  .valueStream()
                  .allMatch(
                      it -> hasArrived(it) || (mayBeBlocked && it.get("blocked").asBoolean())));
      trial.world.runFor(Duration.ofSeconds(3));
      assertThat(sharedDisks).allMatch(disk -> disk.freeBytes() > 128 * MIB);
      if (stage == Stage.THIRD_COPY && sharedDisks.getLast().freeBytes() < 500 * MIB) {
        assertThat(operator.shard(EAST, 0).get("live").toString())
            .as("a third copy has taken the log's room")
            .doesNotContain(cluster.name(rows[2]));
      }

      sharedDisks.forEach(disk -> disk.setCapacity(1L << 40));
      trial.clients.excuseFailover();
      cluster.start(cluster.nodes(EAST));
      operator.command(EAST, "start");
      operator.await(
          EAST,
          shards ->
              shards
                  .valueStream()
                  .allMatch(it ->
                      it.get("state").asString().equals("moved")
                          && it.get("unverified").isEmpty()
                          && !it.get("relocating").asBoolean()));
    }

    private void meet(Stage stage, List<Trouble> pair) {
      String withheld = (stage == Stage.BACKFILL ? LogApi.CHANGES : ShipApi.LEND).name();
      trial.world.setLoss(
          (from, _, method) -> method.equals(withheld) && cluster.has(from, Role.ROW));
      operator.command(EAST, "start", "{\"cutover\": %b}".formatted(stage != Stage.HELD));
      if (stage == Stage.THIRD_COPY) {
        operator.awaitAll(EAST, "moved");
      }
      begin(pair.getFirst());
      if (stage == Stage.HELD) {
        operator.await(EAST, shards -> shards.valueStream().allMatch(Run::isAtRest));
      }
      begin(pair.getLast());
      trial.world.setLoss((_, _, _) -> false);
      operator.command(EAST, "cutover");
    }

    private static boolean isAtRest(JsonNode shard) {
      return List.of("idle", "ready").contains(shard.get("state").asString())
          || shard.get("blocked").asBoolean();
    }

    private static boolean hasArrived(JsonNode shard) {
      String end = shard.get("goal").asString().equals("list") ? "idle" : "moved";
      return shard.get("state").asString().equals(end);
    }

    private void begin(Trouble trouble) {
      trial.world.runFor(Duration.ofMillis(random.nextInt(100, 500)));
      cluster.diary.note(trouble.toString());
      switch (trouble) {
        case SMALL_DISKS ->
            sharedDisks.forEach(disk ->
                disk.setCapacity(
                    disk.usedBytes()
                        + List.of(132, 300, 400, 512).get(random.nextInt(4)) * MIB
                        + random.nextLong(MIB)));
        case ROLLBACK_OF_A_SHARD ->
            operator.command(EAST, "rollback", "{\"shards\": [%d]}".formatted(random.nextInt(4)));
        case REBALANCE -> drain(List.of());
        case DEAD_ROW_NODE -> kill(Arrays.copyOf(rows, 2));
        case DEAD_LIST_NODE -> kill(cluster.nodes(EAST, Role.LIST));
      }
    }

    private void drain(List<String> names) {
      cluster.layout.update(cluster.layout.config().withDrained(names));
      operator.command(EAST, "rebalance");
    }

    private void kill(int[] nodes) {
      trial.clients.excuseFailover();
      cluster.kill(nodes[random.nextInt(nodes.length)]);
    }

    /** A text that a row file cannot pack into much less. */
    private String noise() {
      byte[] bytes = new byte[3000];
      random.nextBytes(bytes);
      return Base64.getEncoder().encodeToString(bytes);
    }
  }
}
