package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A list node that was off during an upgrade comes back for a rollback. */
class OutdatedStoresTest {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private static final int LOG = Layouts.SMALL.config().nodes().size();

  private final SimCluster cluster = new SimCluster(new SimWorld(1), withLogNode());

  private static Layout withLogNode() {
    List<Node> nodes = new ArrayList<>(Layouts.SMALL.config().nodes());
    nodes.add(Node.unplaced("log", Dc.EAST, List.of(Role.LOG), 1, 1));
    return new Layout(Layouts.SMALL.config().withNodes(nodes));
  }

  @Test
  void aNodeThatWouldMisreadTheLogGetsNoCopyUntilItIsUpgraded() {
    FakeStore list = rollBackTo("0.9.0", true);
    cluster.world.runFor(Duration.ofSeconds(10));

    assertThat(list.holds(0)).isFalse();
    assertThat(cluster.east.allAre(ShardState.ROLLING_BACK)).isTrue();
    assertThat(cluster.east.shards)
        .allMatch(it -> it.blocked() && it.detail().contains("upgrade it"));

    cluster.world.kill(Layouts.LIST);
    cluster.boot(Layouts.LIST);
    cluster.world.runUntil(() -> cluster.east.allAre(ShardState.IDLE), LIMIT);
  }

  @ParameterizedTest
  @CsvSource({"0.9.0, false", "0.9.1, true"})
  void anEarlierReleaseThatReadsTheLogWorksOn(String release, boolean coversShortTexts) {
    rollBackTo(release, coversShortTexts);

    cluster.world.runUntil(() -> cluster.east.allAre(ShardState.IDLE), LIMIT);
  }

  private FakeStore rollBackTo(String release, boolean coversShortTexts) {
    cluster.east.command(Action.START);
    cluster.world.runUntil(() -> cluster.east.allAre(ShardState.MOVED), LIMIT);
    cluster.east.command(Action.FINISH);
    cluster.world.runUntil(() -> cluster.east.allAre(ShardState.FINISHED), LIMIT);
    cluster.world.kill(Layouts.LIST);

    Place start = new Place(0, 0);
    var orders = new ErasureApi.PartitionOrders(0, start, start);
    var replica = new ErasureApi.ReplicaReport(0, orders, 0, start, "", coversShortTexts);
    var report = new ErasureApi.LogReport(List.of(replica), new int[0], true);
    cluster
        .world
        .host(LOG)
        .serve(ErasureApi.LOG, (_, _) -> CompletableFuture.completedFuture(report));

    cluster.boot(Layouts.LIST);
    FakeStore list = Objects.requireNonNull(cluster.east.stores.get(Layouts.LIST));
    list.release = release;
    cluster.east.command(Action.ROLLBACK);
    return list;
  }
}
