package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that has stopped tying its calls still shows every acknowledged write. */
class UntiedReadsTest {
  private static final Shape SHAPE = Shape.plain(256 << 10);
  private static final Http.Call OWN_POSTS = App.read(OF_AUTHOR + "/posts?viewer=" + AUTHOR);

  /**
   * One replica stays with control and the reader's gateway, and may take itself for the leader.
   * The other two take a write, of which nobody on the first side can know.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReplicaThatWasLeftBehindDoesNotAnswerForOwnWritesAlone(int leftBehind) {
    SimWorld world = new SimWorld(leftBehind);
    Cluster cluster = new Cluster(world, SHAPE, SHAPE.config(), new Diary(world));
    App app = new App(cluster);
    int reader = cluster.nodes(EAST, Role.GATEWAY)[0];
    int writer = cluster.nodes(EAST, Role.GATEWAY)[1];
    app.save(EAST, app.review(AUTHOR, 1, "first"));
    world.runFor(Duration.ofSeconds(1));
    read(cluster, reader, 3000);
    int[] calls = new int[1];
    world.setTap((from, _, method, _) ->
        calls[0] += from == reader && method.equals(LogApi.OWN_WRITES.name()) ? 1 : 0);
    read(cluster, reader, 200);
    assertThat(calls[0]).as("calls for own writes, with no ties").isLessThan(2 * 200 + 20);

    int[] replicas = cluster.layout.logReplicas(EAST, cluster.layout.partitionOf(AUTHOR));
    int[] majority =
        IntStream.concat(
                IntStream.of(replicas).filter(node -> node != replicas[leftBehind]),
                IntStream.of(writer))
            .toArray();
    world.partition(
        majority,
        IntStream.of(cluster.nodes(EAST))
            .filter(node -> IntStream.of(majority).noneMatch(other -> other == node))
            .toArray());
    Http.Call write = App.write(List.of(app.review(AUTHOR, 2, "second")));
    cluster.await(
        () -> cluster.call(writer, write).status() == 200,
        Duration.ofSeconds(20),
        () -> "two replicas take no write without control");
    Http.Reply meanwhile = cluster.call(reader, OWN_POSTS);
    assertThat(meanwhile.status()).as(meanwhile.text()).isEqualTo(503);

    world.heal();
    assertThat(app.answer(EAST, OWN_POSTS).json().required("entries").size()).isEqualTo(2);
  }

  private static void read(Cluster cluster, int gateway, int times) {
    int[] answered = new int[1];
    for (int i = 0; i < times; i++) {
      cluster.send(gateway, OWN_POSTS, reply -> answered[0] += reply.status() == 200 ? 1 : 0);
      cluster.world.runFor(Duration.ofMillis(1));
    }
    cluster.await(() -> answered[0] == times, Duration.ofSeconds(5), () -> "some reads failed");
  }
}
