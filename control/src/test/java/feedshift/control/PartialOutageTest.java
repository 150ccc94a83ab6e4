package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.ControlApi;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.watch.PullWatch;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A log that saves events while control makes no cuts of them. */
class PartialOutageTest {
  private final SimCluster cluster = new SimCluster(1);
  private final int gateway = cluster.east.nodes()[0];

  @Test
  void theSidesArePartedWhileTheOthersCutsLeaveOutAPartition() {
    AtomicInteger failures = new AtomicInteger();
    cluster
        .world
        .host(gateway)
        .serve(
            PullWatch.FAILING,
            (_, _) -> {
              failures.incrementAndGet();
              return CompletableFuture.completedFuture(Method.NONE);
            });
    cluster.world.runFor(Duration.ofSeconds(5));
    assertThat(failures).hasValue(0);

    cluster.west.unreported = 1;
    cluster.world.runFor(Duration.ofMillis(2700));
    assertThat(failures).hasPositiveValue();

    cluster.west.unreported = -1;
    cluster.world.runFor(Duration.ofSeconds(1));
    failures.set(0);
    cluster.world.runFor(Duration.ofSeconds(5));
    assertThat(failures).hasValue(0);
  }

  @Test
  void cutsGoOnWhileTheLogReachesOnlyControlsFollowers() {
    cutTheGatewayOffFromTheLeader();
    long saved = cluster.east.saved[0];
    cluster.world.runFor(Duration.ofSeconds(1));

    assertThat(cluster.east.shown.positions()[0]).isGreaterThanOrEqualTo(saved);
  }

  @Test
  void aFollowerPassesOnACutOffGatewaysCommandsAndTheirRefusals() {
    cutTheGatewayOffFromTheLeader();

    assertThat(start(0).audit()).hasSize(1);
    assertThatThrownBy(() -> start(99)).hasMessageContaining("there is no shard 99");
  }

  @Test
  void whatWasSavedInAnOutageOfControlEntersTheOtherSidesCutsInSteps() {
    Arrays.stream(cluster.west.control).forEach(cluster.world::pause);
    cluster.world.runFor(Duration.ofSeconds(55));
    long saved = cluster.west.saved[0];
    Arrays.stream(cluster.west.control).forEach(cluster.world::resume);

    for (int step = 0; step < 300; step++) {
      long before = cluster.east.shown.positions()[2];
      cluster.world.runFor(Duration.ofMillis(50));
      assertThat(cluster.east.shown.positions()[2] - before).isLessThan(saved / 10);
    }
    assertThat(cluster.east.shown.positions()[2]).isGreaterThan(saved);
  }

  private void cutTheGatewayOffFromTheLeader() {
    cluster.world.partition(new int[] {gateway}, new int[] {cluster.east.finder.leader()});
    cluster.world.runFor(Duration.ofSeconds(3));
  }

  private Status start(int shard) {
    Command command = new Command(Action.START, new int[] {shard}, true, true, "test", 0);
    return cluster.world.call(
        gateway, cluster.east.finder.leader(), ControlApi.COMMAND, command, Duration.ofSeconds(1));
  }
}
