package feedshift.store.verify;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.core.api.Cut;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import feedshift.store.apply.Advancer;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.Storage;
import feedshift.store.copies.StoreNode;
import feedshift.store.pace.Throttle;
import feedshift.views.feeds.ChangedFeeds;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order of a row node's digests. */
class DigesterTest {
  private static final int SHARDS = 9;
  private static final int ROW = 3;
  private static final ShardPlan VERIFYING =
      new ShardPlan(new int[] {ROW}, new int[0], false, false, 2, 0);

  @Test
  void aContentShardThatReachesTheCutLastIsStillAmongTheFirst() {
    SimWorld world = new SimWorld(1);
    world.setMachine(4, 64 << 20);
    Host host = world.host(ROW);
    StoreNode node = new StoreNode(host, host.newLoop("store"), layout(), Role.ROW);
    Throttle throttle = new Throttle(host);
    throttle.setNeighbours(Throttle.Neighbours.NONE);
    Copies copies =
        new Copies(
            node.loop(),
            node.layout(),
            () -> Storage.open(Role.ROW, host, node.layout(), throttle, node.reserve()));
    BitSet all = new BitSet();
    all.set(0, SHARDS);
    copies.keepOnly(all);
    CutHistory cuts = new CutHistory();
    Advancer advancer = new Advancer(node, copies, cuts, throttle, _ -> VERIFYING, () -> {});
    AtomicInteger digests = new AtomicInteger();
    Digester digester =
        new Digester(
            node,
            cuts,
            advancer.log(),
            throttle,
            copies::scratch,
            advancer,
            digests::incrementAndGet);
    // Only the content shard's digest runs on a worker, and so ends within the test.
    world.setBackgroundDelay(ROW, Duration.ofMinutes(1));

    copies.all().forEach(copy -> reach(copy, copy.shard == SHARDS - 1 ? 1 : 2));
    digester.follow(copies.all(), _ -> VERIFYING, _ -> {});
    reach(copies.all().getLast(), 2);
    digester.follow(copies.all(), _ -> VERIFYING, _ -> {});
    world.runFor(Duration.ofSeconds(1));

    assertThat(digests).hasValue(1);
  }

  private static void reach(ShardReplica copy, long cut) {
    copy.publish(new Cut(cut, copy.positions, new int[SHARDS]), ChangedFeeds.NONE, 0);
  }

  private static Layout layout() {
    List<ClusterConfig.Node> nodes =
        IntStream.range(0, 2 * ROW)
            .mapToObj(n ->
                ClusterConfig.Node.unplaced(
                    "n" + n, Dc.EAST, List.of(n < ROW ? Role.LOG : Role.ROW), 4, 256))
            .toList();
    return new Layout(
        new ClusterConfig(
            1, "app", "admin", "secret", 1, new Sharding(SHARDS, 1), 3, 20, 0, 0, nodes));
  }
}
