package feedshift.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.StoreApi;
import feedshift.gateway.Fixtures;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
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
