package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Bounds a move's harm to acknowledgements. Syncs take time, and all that a log node sends shares
 * its link. The simulation has no busy processors, and no disk that several nodes share.
 */
class MoveAcknowledgementsTest {
  private static final String TEXT = "x".repeat(4000);
  private static final long LINK_BYTES_PER_SECOND = 125_000_000;

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final List<Long> micros = new ArrayList<>();

  /** The acknowledgements' times in microseconds, in rising order. */
  private record Times(List<Long> before, List<Long> during) {}

  @Test
  void aMoveHoldsNoAcknowledgementForATenthOfASecond() {
    assertThat(move().during()).hasSizeGreaterThan(50).allMatch(time -> time < 100_000);
  }

  /** An open bug: replication waits behind the replays that fill a log node's link. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aMoveSlowsAcknowledgementsByAQuarterAtMost() {
    Times times = move();
    double ratio = (double) p99(times.during()) / p99(times.before());
    KnownIssue.unless(ratio <= 1.25, "their p99 is " + ratio + " times as long");
  }

  private Times move() {
    for (int id = 0; id < 3000; id += 20) {
      app.save(EAST, App.each(id, 20, post -> app.review(post % 200, post, TEXT)));
    }
    for (int node : cluster.nodes(EAST)) {
      world.setSyncTime(node, Duration.ofMillis(1));
    }
    for (int log : cluster.nodes(EAST, Role.LOG)) {
      world.setBandwidth(
          new int[] {log}, cluster.all(), LINK_BYTES_PER_SECOND, Duration.ofSeconds(1));
    }
    keepWriting(0);
    world.runFor(Duration.ofSeconds(3));
    List<Long> before = micros.stream().sorted().toList();
    micros.clear();

    Operator operator = new Operator(cluster);
    operator.command(EAST, "start");
    operator.awaitAll(EAST, "moved");
    world.runFor(Duration.ofMillis(200));
    return new Times(before, micros.stream().sorted().toList());
  }

  private void keepWriting(long id) {
    long sentAt = world.nanoTime();
    cluster.send(
        app.gateway(EAST),
        App.write(List.of(app.like(Scenario.CROWD + id, id, 1, 1))),
        reply -> {
          assertThat(reply.status()).isEqualTo(200);
          micros.add((world.nanoTime() - sentAt) / 1000);
        });
    world.after(Duration.ofMillis(5), () -> keepWriting(id + 1));
  }

  private static long p99(List<Long> sorted) {
    return sorted.get(sorted.size() * 99 / 100);
  }
}
