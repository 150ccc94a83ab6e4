package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BuildWarmupTest {
  private static final long LONG_LOG = BuildWarmup.LEAST_LOG_EVENTS;

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(3);
  private final BuildWarmup warmup = new BuildWarmup(host, layout(), 2000);

  @Test
  void anIdleNodeRehearsesOnceWhenTheLogIsLongAndLeavesNoFile() {
    follow(LONG_LOG - 1, true);
    assertThat(warmup.digests()).isZero();

    follow(LONG_LOG, true);
    follow(LONG_LOG + 1, true);

    assertThat(warmup.digests()).as("three rounds of two shards").isEqualTo(6);
    assertThat(warmup.isRunning()).isFalse();
    assertThat(host.disk().list()).isEmpty();
  }

  @Test
  void aCopyStopsIt() {
    warmup.follow(cut(LONG_LOG), true);
    assertThat(warmup.isRunning()).isTrue();

    follow(LONG_LOG, false);

    assertThat(warmup.digests()).isZero();
    assertThat(warmup.isRunning()).isFalse();
    assertThat(host.disk().list()).isEmpty();
  }

  @Test
  void aNodeThatHasHadCopiesNeedsNone() {
    follow(0, false);
    follow(LONG_LOG, true);

    assertThat(warmup.digests()).isZero();
  }

  private void follow(long events, boolean isIdle) {
    warmup.follow(cut(events), isIdle);
    world.runFor(Duration.ofSeconds(10));
  }

  private static Cut cut(long events) {
    return new Cut(1, new long[] {events, 0}, new int[] {1});
  }

  private static Layout layout() {
    var nodes = IntStream.range(0, 6).mapToObj(BuildWarmupTest::node).toList();
    return new Layout(new ClusterConfig(1, "app", "admin", "secret", 1, 2, 3, 20, 0, 0, nodes));
  }

  private static ClusterConfig.Node node(int number) {
    List<Role> roles = List.of(number < 3 ? Role.LOG : Role.ROW);
    return new ClusterConfig.Node(
        "n" + number, Dc.EAST, roles, "n" + number, number, 0, null, "n" + number, 2, 256, 0);
  }
}
