package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A content shard gains a copy when a rebalance finds one more node for it. */
class AddedCopyTest {
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aFourthCopyThatLacksDiskLeavesItsNodeReady() {
    SimWorld world = new SimWorld(1);
    Shape shape = Shape.plain(256 << 10).with(new Shape.Scale(1, 0, 4, 0));
    Cluster cluster = new Cluster(world, shape, new Diary(world));
    App app = new App(cluster);
    Operator operator = new Operator(cluster);
    int[] rows = cluster.nodes(EAST, Role.ROW);
    int added = rows[rows.length - 1];
    app.save(EAST, App.each(0, 500, id -> app.review(1 + id % 20, id, "x".repeat(1000))));
    cluster.layout.update(cluster.layout.config().withDrained(List.of(cluster.name(added))));
    operator.command(EAST, "rebalance");
    operator.command(EAST, "start");
    operator.awaitAll(EAST, "moved");
    assertThat(cluster.isReady(added)).isTrue();

    world.disk(added).setCapacity(world.disk(added).usedBytes() + 4096);
    cluster.layout.update(cluster.layout.config().withDrained(List.of()));
    operator.command(EAST, "rebalance");
    world.runFor(Duration.ofSeconds(30));

    assertThat(operator.shard(EAST, shape.shards()).toString()).contains(cluster.name(added));
    KnownIssue.unless(cluster.isReady(added), "the new copy counts as a seated one");
  }
}
