package feedshift.host;

import static feedshift.host.TestCluster.ECHO;
import static feedshift.host.TestCluster.GATEWAY;
import static feedshift.host.TestCluster.PATIENCE;
import static feedshift.host.TestCluster.ROW;
import static feedshift.host.TestCluster.call;
import static feedshift.host.TestCluster.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import feedshift.host.TestCluster.Blob;
import feedshift.host.client.ToolClient;
import feedshift.runtime.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of this release, beside one that has the handshake of releases 0.2.0 to 0.9.3. */
class OlderPeersTest {
  private final AtomicInteger echoes = new AtomicInteger();
  private TestCluster cluster;
  private Layout newLayout;
  private Loop onNew;
  private RealHost old;
  private Loop onOld;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    newLayout = cluster.layout();
    RealHost upgraded = start(newLayout, GATEWAY, ClusterVersion.NEWEST);
    tellRelease(upgraded, ClusterVersion.NEWEST.release());
    onNew = upgraded.newLoop("test");
    old = start(cluster.layout(), ROW, ClusterVersion.V0_9_3);
    onOld = old.newLoop("test");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
    assertThat(cluster.crashes).isEmpty();
  }

  @Test
  void release093IsAdmittedUntilANewerVersionIsRecorded() {
    tellRelease(old, "0.9.3");
    assertThat(echo(onNew, ROW).join().number()).isOne();
    assertThat(echo(onOld, GATEWAY).join().number()).isOne();

    newLayout.raiseVersion(ClusterVersion.NEWEST);

    assertThat(refusal(echo(onNew, ROW))).hasMessageContaining("row runs an older release");
    TestCluster.await(() ->
        String.valueOf(refusal(echo(onOld, GATEWAY)).getMessage())
            .contains("has recorded version " + ClusterVersion.NEWEST.release()));
    assertThat(echoes).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.8.0", "0.9.0", "0.9.2"})
  void anEarlierReleaseIsShutOutBothWays(String release) {
    tellRelease(old, release);

    assertThat(refusal(echo(onNew, ROW))).hasMessageContaining("row runs release " + release);
    assertThat(refusal(echo(onOld, GATEWAY))).hasMessageContaining("row runs release " + release);
    assertThat(echoes).hasValue(0);
  }

  @Test
  void aPeerThatDoesNotNameItsReleaseWaitsUntilItDoes() {
    assertThat(refusal(echo(onNew, ROW))).hasMessageContaining("has not said which release");
    assertThat(echoes).hasValue(0);

    tellRelease(old, "0.9.3");
    TestCluster.awaitEcho(onNew, ROW);
  }

  @Test
  void aNodeThatIsShutOutStillGetsTheCallsForAnyRelease() {
    tellRelease(old, "0.9.3");
    newLayout.raiseVersion(ClusterVersion.NEWEST);

    assertThat(call(onNew, ROW, ECHO.forAnyRelease(), new Blob(1), PATIENCE).join().number())
        .isOne();
  }

  @Test
  void aCommandReachesEveryRelease() {
    tellRelease(old, "0.9.0");
    ToolClient command = cluster.closeLater(new ToolClient(cluster.layout()));
    assertThat(command.call(ROW, ECHO, new Blob(1), PATIENCE).number()).isOne();
  }

  private RealHost start(Layout layout, int node, ClusterVersion newest) {
    layout.startAt(ClusterVersion.V0_9_3);
    RealHost host = cluster.closeLater(new RealHost(layout, node, cluster.crashes::add, newest));
    host.serve(
        ECHO,
        (_, blob) -> {
          echoes.incrementAndGet();
          return CompletableFuture.completedFuture(blob);
        });
    return host;
  }

  private static void tellRelease(RealHost host, String release) {
    var info = new NodeApi.Info(true, 0, 0, 0, 0, 0, 0, release);
    host.serve(NodeApi.INFO, (_, _) -> CompletableFuture.completedFuture(info));
  }

  private static CompletableFuture<Blob> echo(Loop loop, int node) {
    return call(loop, node, ECHO, new Blob(1), PATIENCE);
  }
}
