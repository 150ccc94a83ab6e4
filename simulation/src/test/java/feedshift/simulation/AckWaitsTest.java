package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts what a write waits for at the full scale's rate of requests. Nodes take no time to work
 * here, so a write's time is its round trips, its sync and its turns, and nothing else.
 */
class AckWaitsTest {
  private static final int PARTITIONS = 11;
  private static final int WRITES_PER_SECOND = 6400;
  private static final int EVENTS_IN_A_WRITE = 23;
  private static final Duration COUNTED = Duration.ofMillis(500);

  /** A gateway's longest wait for its next round, and a leader's for its next entry. */
  private static final double TURNS_MILLIS = 4 + 3;

  private final SimWorld world = new SimWorld(1);
  private final SplittableRandom random = world.random().split();
  private final List<Double> millis = new ArrayList<>();
  private long nextId;
  private int postsPercent;
  private @Nullable Long recentIdentities;

  /**
   * The last two cases are busy hosts, on which a commit takes longer than both turns together. In
   * the very last, an append outlasts the silence after which a link counts as stalled.
   */
  @ParameterizedTest
  @CsvSource({"6, 1500, 1000", "2, 1500, 1000", "6, 5000, 2000", "3, 10000, 2000"})
  void aWriteWaitsForNoEarlierAppend(int gateways, long roundTripMicros, long syncMicros) {
    Cluster cluster = start(PARTITIONS, PARTITIONS, gateways, roundTripMicros, syncMicros);
    warmUp(cluster);
    Census census = new Census(cluster);
    world.setTap(census);
    world.runFor(COUNTED);

    millis.sort(null);
    double p99 = millis.get(millis.size() * 99 / 100);
    int[] logs = cluster.nodes(Dc.EAST, Role.LOG);
    long perSecond = 1000 / COUNTED.toMillis();
    long appends = perSecond * census.messages("append", logs) / logs.length;
    long raft = perSecond * census.messages("raft.message", logs) / logs.length;
    System.out.printf(
        "%d gateways, round trip %d us: p50 %.1f ms, p99 %.1f; a log node's messages a second: appends %d, Raft %d%n",
        gateways, roundTripMicros, millis.get(millis.size() / 2), p99, appends, raft);

    // A round trip takes up to a third more than its mean, and a sync may be under way.
    double ownMillis = (2 * roundTripMicros * 4 / 3.0 + 2 * syncMicros) / 1000;
    assertThat(p99).isLessThan(ownMillis + TURNS_MILLIS + 1);
    assertThat(appends + raft).isLessThan(6000);
  }

  @Test
  void aLeaderWhoseNodeHoldsOneReplicaDoesNotMakeThreeGatewaysWait() {
    warmUp(start(4, 12, 3, 1500, 300));
    world.runFor(COUNTED);

    millis.sort(null);
    // Two round trips of up to 2 ms, two syncs, the gateway's turn of 2 ms, and the leader's of 2.
    assertThat(millis.get(millis.size() * 99 / 100)).isLessThan(2 * 2 + 2 * 0.3 + 2 + 2);
  }

  /** Once a partition has old identities, each append with a post is first looked up among them. */
  @Test
  void postsInAnOldClusterDoNotTakeTurnsWithTheOtherWrites() {
    postsPercent = 5;
    recentIdentities = 100_000L;
    warmUp(start(4, 4, 6, 1500, 1000));
    double young = medianOver(COUNTED);
    // The first generation of identities retires within this time.
    world.runFor(COUNTED);

    assertThat(medianOver(COUNTED)).isLessThan(young + 0.5);
  }

  private double medianOver(Duration time) {
    millis.clear();
    world.runFor(time);
    millis.sort(null);
    return millis.get(millis.size() / 2);
  }

  private void warmUp(Cluster cluster) {
    App app = new App(cluster);
    for (Dc dc : Dc.values()) {
      keepWriting(cluster, app, dc);
    }
    world.runFor(Duration.ofMillis(200));
    millis.clear();
  }

  private Cluster start(
      int partitions, int logNodes, int gateways, long roundTripMicros, long syncMicros) {
    Duration millisecond = Duration.ofMillis(1);
    Shape shape =
        new Shape(
            partitions,
            2,
            logNodes,
            3,
            1,
            false,
            4,
            64 << 20,
            100,
            Duration.ofMillis(60),
            millisecond,
            millisecond);
    ClusterConfig plain = shape.config();
    List<ClusterConfig.Node> nodes = new ArrayList<>(plain.nodes());
    for (Dc dc : Dc.values()) {
      for (int i = 2; i < gateways; i++) {
        nodes.add(shape.node(dc, i, Role.GATEWAY));
      }
    }
    Cluster cluster =
        new Cluster(
            world, shape, plain.withNodes(nodes).withLog(recentIdentities, null), new Diary(world));
    Duration third = Duration.ofNanos(1000 * roundTripMicros / 3);
    for (int from : cluster.all()) {
      world.setSyncTime(from, Duration.ofNanos(1000 * syncMicros));
      for (int to : cluster.nodes(cluster.layout.node(from).dc())) {
        world.setDelay(from, to, third, third);
      }
    }
    return cluster;
  }

  private String nextEvent(App app) {
    long actor = random.nextInt(1_000_000);
    return actor % 100 < postsPercent
        ? app.checkin(actor, nextId++, 7)
        : app.like(actor, nextId++, 1, 1);
  }

  private void keepWriting(Cluster cluster, App app, Dc dc) {
    int[] gateways = cluster.nodes(dc, Role.GATEWAY);
    long sent = world.nanoTime();
    cluster.send(
        gateways[random.nextInt(gateways.length)],
        App.write(App.each(0, EVENTS_IN_A_WRITE, _ -> nextEvent(app))),
        reply -> {
          assertThat(reply.status()).isEqualTo(200);
          millis.add((world.nanoTime() - sent) / 1e6);
        });
    world.after(
        Duration.ofNanos((long) (random.nextExponential() * 1e9 / WRITES_PER_SECOND)),
        () -> keepWriting(cluster, app, dc));
  }
}
