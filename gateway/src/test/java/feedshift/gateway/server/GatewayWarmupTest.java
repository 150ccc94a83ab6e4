package feedshift.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi;
import feedshift.core.api.StoreApi;
import feedshift.gateway.FakeCluster;
import feedshift.gateway.Fixtures;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class GatewayWarmupTest {
  @TempDir Path folder;

  @Test
  void besideABusyGatewayItFirstRepeatsAsManyOfThatOnesReads() throws Exception {
    List<String> lent = Collections.nCopies(40, "/v1/users/1/follows/2");
    try (ServedGateway gateway = ServedGateway.rehearsed(folder, HttpLimits.forHeap(0), lent)) {
      // Each stands for 64, and the first 1,000 calls are made up.
      assertThat(gateway.cluster.calls(StoreApi.FOLLOWS, Fixtures.LIST)).isGreaterThan(1500);
    }
  }

  @Test
  void afterAnOutageItDoesNotLeaveAllReadsToTheFirstGatewayThatIsReady() throws Exception {
    List<String> lent = Collections.nCopies(40, "/v1/restaurants/7/feed?limit=1");
    try (ServedGateway gateway =
        ServedGateway.rehearsed(
            folder, HttpLimits.forHeap(0), lent, GatewayWarmupTest::beginWithAnOutage)) {
      // The made-up calls read about 450 feeds, and the borrowed ones would add 1,560.
      assertThat(gateway.cluster.calls(StoreApi.FEED, Fixtures.LIST)).isLessThan(1500);
    }
  }

  /** The outage lasts until the gateway has heard of it for a while. */
  private static void beginWithAnOutage(FakeCluster cluster) {
    cluster.mirror("{\"id\":1,\"actor\":1,\"time\":1767225600000,\"type\":\"follow\",\"user\":2}");
    cluster.show();
    cluster.hasLiveCopies = false;
    Thread.startVirtualThread(() -> {
      while (cluster.calls(ControlApi.STATUS, Fixtures.QUORUM) < 8) {
        LockSupport.parkNanos(10_000_000);
      }
      cluster.hasLiveCopies = true;
    });
  }

  @Test
  void aGatewayIsReadyOnlyOnceItHasReadAndThatSavesAndCountsNothing() throws Exception {
    try (ServedGateway gateway = ServedGateway.rehearsed(folder, HttpLimits.forHeap(0))) {
      assertThat(gateway.cluster.calls(StoreApi.FEED, Fixtures.LIST)).isPositive();
      assertThat(gateway.cluster.streams).allMatch(List::isEmpty);
      assertThat(gateway.exchange("GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n"))
          .startsWith("HTTP/1.1 200")
          .doesNotContain("requests_total{kind=\"page\"", "requests_total{kind=\"write\"");
    }
  }
}
