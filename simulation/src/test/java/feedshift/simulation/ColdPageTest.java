package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.DefaultPlan;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** How many gathers a page makes when its gateway's hot set has none of its posts. */
class ColdPageTest {
  private static final int ENTRIES = 50;

  /** One read in 128 gathers again as a check, so the least of two pages' counts is taken. */
  private static final int READERS = 2;

  private static final Shape SHAPE = Shape.plain(1 << 20);

  @Test
  void onTheFullSizePlanItIsOneForEachContentShardOnEitherStore() {
    Trial.play(
        1,
        _ -> SHAPE,
        _ -> withSetsThatNobodyFills(fullSizePlan()),
        trial -> {
          assertThat(trial.cluster.layout.sharding().contentShards()).isEqualTo(8);
          saveFeeds(trial);
          restartGateways(trial);
          assertThat(gathersOfAPage(trial)).isEqualTo(8);
          trial.operator.command(EAST, "start");
          trial.operator.awaitAll(EAST, "moved");
          restartGateways(trial);
          assertThat(gathersOfAPage(trial)).isEqualTo(8);
        });
  }

  @Test
  void aNodeWithAllContentNeedsOneEvenIfTheSetCannotHoldTheRestaurants() {
    Trial.play(
        1,
        _ -> SHAPE,
        ColdPageTest::withSetsThatNobodyFills,
        trial -> {
          App app = saveFeeds(trial);
          // Twice as many as the set has room for.
          app.save(EAST, App.each(1, 13_000, id -> app.checkin(CROWD - 1, id, 2 * CROWD + id)));
          restartGateways(trial);
          assertThat(gathersOfAPage(trial)).isOne();
          trial.operator.reach("start", "moved");
          restartGateways(trial);
          assertThat(gathersOfAPage(trial)).isOne();
        });
  }

  @Test
  void theRestaurantsAreLoadedFromStoresThatStartLaterAndFromAnotherCopy() {
    Trial.play(
        1,
        _ -> SHAPE.with(new Shape.Scale(2, 0, 6, 0)),
        ColdPageTest::withSetsThatNobodyFills,
        trial -> {
          saveFeeds(trial);
          trial.operator.reach("start", "moved");
          Cluster cluster = trial.cluster;
          int[] rows = cluster.nodes(EAST, Role.ROW);
          int[] gateways = cluster.nodes(EAST, Role.GATEWAY);
          int[] holders = cluster.layout.rowNodes(EAST, cluster.layout.shards() - 1);
          int dead = holders[gateways[0] % holders.length];
          cluster.kill(rows);
          cluster.kill(gateways);
          cluster.start(gateways);
          trial.world.runFor(Duration.ofSeconds(3));
          cluster.start(IntStream.of(rows).filter(node -> node != dead).toArray());
          trial.world.runFor(Duration.ofSeconds(8));
          assertThat(cluster.diary.text()).contains("The hot set has all restaurants");
          // The first call to the dead copy may be repeated.
          assertThat(gathersOfAPage(trial)).isBetween(2L, 3L);
        });
  }

  /** The machines of the full-scale runs, in three zones. */
  private static ClusterConfig fullSizePlan() {
    List<String> hosts = new ArrayList<>();
    for (Dc dc : Dc.values()) {
      addHosts(hosts, dc, "log", 12, 4);
      addHosts(hosts, dc, "control", 3, 2);
      addHosts(hosts, dc, "gateway", 12, 4);
      addHosts(hosts, dc, "list", 20, 4);
      addHosts(hosts, dc, "row", 24, 4);
    }
    return FullLoad.withKnownTokens(DefaultPlan.of(hosts));
  }

  private static void addHosts(List<String> hosts, Dc dc, String role, int count, int cores) {
    for (int i = 0; i < count; i++) {
      hosts.add("%s-%s-%d %s %d %s zone=z%d".formatted(dc, role, i, dc, cores, role, i % 3));
    }
  }

  /** No gateway replays a log that has an archive. */
  private static ClusterConfig withSetsThatNobodyFills(ClusterConfig config) {
    ArchiveConfig archive = ArchiveConfig.inFolder(100, "/archive");
    return config
        .withLog(null, new ArchiveConfig.PerDc(archive, archive))
        .withNodes(config.nodes().stream().map(node -> node.withHotSetMb(1)).toList());
  }

  /** Every entry has an author and a restaurant of its own. */
  private static App saveFeeds(Trial trial) {
    App app = new App(trial.cluster);
    int authors = READERS * ENTRIES;
    app.save(EAST, App.each(CROWD, authors, author -> app.checkin(author, 1, author + authors)));
    app.save(EAST, App.each(0, authors, n -> app.follow(reader(n / ENTRIES), n + 1, CROWD + n)));
    trial.world.runFor(Duration.ofSeconds(1));
    return app;
  }

  private static long reader(long number) {
    return 3 * CROWD + number;
  }

  private static void restartGateways(Trial trial) {
    int[] gateways = trial.cluster.nodes(EAST, Role.GATEWAY);
    trial.cluster.kill(gateways);
    trial.cluster.start(gateways);
    trial.cluster.awaitReady(Duration.ofSeconds(10));
    trial.world.runFor(Duration.ofSeconds(1));
  }

  private static long gathersOfAPage(Trial trial) {
    int gateway = trial.cluster.nodes(EAST, Role.GATEWAY)[0];
    long least = Long.MAX_VALUE;
    for (int i = 0; i < READERS; i++) {
      Census census = new Census(trial.cluster);
      trial.world.setTap(census);
      Http.Reply page = trial.cluster.call(gateway, App.read("/v1/users/" + reader(i) + "/feed"));
      least = Math.min(least, census.messages("gather", gateway) / 2);
      assertThat(page.headerMap()).containsEntry("Feedshift-Content", "gathered");
      assertThat(page.json().required("entries")).hasSize(ENTRIES);
      for (JsonNode entry : page.json().required("entries")) {
        assertThat(entry.at("/counters/restaurant/checkins").asInt()).isOne();
      }
    }
    return least;
  }
}
