package feedshift.log.identity;

import static feedshift.core.api.LogApi.Outcome.DUPLICATE;
import static feedshift.core.config.Dc.EAST;
import static feedshift.log.TestCluster.CLIENT;
import static feedshift.log.TestCluster.EAST_LOG;
import static feedshift.log.TestCluster.WEST_LOG;
import static feedshift.log.TestCluster.checkIns;
import static feedshift.log.TestCluster.outcomes;
import static feedshift.log.TestCluster.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import feedshift.core.api.LogApi;
import feedshift.log.TestCluster;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import java.time.Duration;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The threads that write the identity index get no time, while entries keep coming. */
class SlowIndexTest {
  private static final int HEAP_BYTES = 4 << 20;

  /** Their identities take more than the heap. */
  private static final int EVENTS = 150_000;

  private static final int BATCH = 1000;
  private static final Duration USUAL = Duration.ofMillis(1);
  private static final Duration STARVED = Duration.ofSeconds(20);

  private final SimWorld world = new SimWorld(1);
  private final TestCluster cluster;

  SlowIndexTest() {
    world.setMachine(2, HEAP_BYTES);
    cluster = new TestCluster(world, UnaryOperator.identity());
    world.partition(EAST_LOG, WEST_LOG);
  }

  @Test
  void anEmptiedReplicaCopiesNoFasterThanItsIndexIsWritten() {
    for (int first = 0; first < EVENTS; first += BATCH) {
      cluster.append(EAST, checkIns(first, BATCH));
    }
    int emptied = EAST_LOG[2];
    world.kill(emptied);
    world.disk(emptied).wipe();
    world.setThreadDelays(STARVED, STARVED);
    cluster.boot(emptied);
    world.runFor(Duration.ofSeconds(2));

    long taken = position(emptied);
    assertTrue(taken > 0 && taken < EVENTS / 3, taken + " events are in memory");
    recover();
    assertEquals(EVENTS, position(emptied));
  }

  @Test
  void aReplicaWithoutItsIndexReadsNoFasterThanThatIsWritten() {
    for (int first = 0; first < EVENTS; first += BATCH) {
      cluster.append(EAST, checkIns(first, BATCH));
    }
    int node = EAST_LOG[2];
    world.kill(node);
    world.disk(node).folder("log-0").delete(IdentityIndex.FOLDER);
    world.setThreadDelays(STARVED, STARVED);
    cluster.boot(node);
    world.runFor(Duration.ofSeconds(2));

    assertTrue(position(node) < EVENTS / 3, position(node) + " events are in memory");
    recover();
    assertEquals(EVENTS, position(node));
  }

  @Test
  void replicasInRaftLeaveAFullIndexBehindAndCatchItUpLater() {
    world.setThreadDelays(STARVED, STARVED);
    int leader = cluster.leader(EAST);
    Refused refusal =
        assertThrows(
            Refused.class,
            () -> {
              for (int first = 0; first < EVENTS; first += BATCH) {
                world.call(CLIENT, leader, LogApi.APPEND, request(checkIns(first, BATCH)));
              }
            });
    assertFalse(refusal.reason().leavesDoubt(), refusal.getMessage());
    int saved = (int) position(leader);

    recover();
    for (int first = 0; first < saved; first += BATCH) {
      assertEquals(
          Set.of(DUPLICATE), Set.copyOf(outcomes(cluster.append(EAST, checkIns(first, BATCH)))));
    }
  }

  private void recover() {
    world.setThreadDelays(USUAL, USUAL);
    cluster.awaitReady();
  }

  private long position(int node) {
    return (long)
        world.host(node).metrics().scrape().stream()
            .filter(metric -> metric.getMetadata().getName().equals("feedshift_log_position"))
            .flatMap(metric -> metric.getDataPoints().stream())
            .mapToDouble(point -> ((GaugeDataPointSnapshot) point).getValue())
            .sum();
  }
}
