package feedshift.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.Event;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SlowClientsTest {
  private static final String HEADERS =
      " HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer app\r\nContent-Type: application/json\r\n";
  private static final int BUDGET = 1 << 20;
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final Duration SHORT = Duration.ofSeconds(1);
  private static final String LARGE_PAGE = "GET /v1/users/1/posts" + HEADERS + "\r\n";

  @TempDir Path folder;

  @Test
  void stalledUploadsGet429ForLargeBodiesOnly() throws Exception {
    ByteBudget bodies = new ByteBudget(BUDGET);
    String large = write(Fixtures.checkin(1, 1) + " ".repeat(BUDGET / 2));
    try (ServedGateway gateway =
        new ServedGateway(folder, new HttpLimits(bodies, new ByteBudget(BUDGET), LONG, LONG))) {
      assertThat(bodies.tryTake(BUDGET, BUDGET)).isTrue();
      assertThat(gateway.exchange(large)).startsWith("HTTP/1.1 429").contains("Retry-After");
      assertThat(gateway.exchange(write(Fixtures.checkin(1, 2)))).startsWith("HTTP/1.1 200");

      bodies.giveBack(BUDGET);
      assertThat(gateway.exchange(large)).contains("\"saved\":1");
    }
  }

  @Test
  void aStalledUploadIsClosedAndGivesItsMemoryBack() throws Exception {
    HttpLimits limits = new HttpLimits(new ByteBudget(BUDGET), new ByteBudget(BUDGET), SHORT, LONG);
    try (ServedGateway gateway = new ServedGateway(folder, limits);
        Socket stalled = gateway.connect()) {
      stalled
          .getOutputStream()
          .write(write(" ".repeat(BUDGET)).substring(0, 100_000).getBytes(UTF_8));
      assertThat(stalled.getInputStream().readAllBytes()).isEmpty();
      while (!limits.bodies().tryTake(BUDGET, BUDGET)) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aBodyWithoutATokenIsNotKept() throws Exception {
    try (ServedGateway gateway = new ServedGateway(folder, HttpLimits.forHeap(0))) {
      assertThat(
              gateway.exchange(
                  "POST /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 8000000\r\n\r\n"))
          .startsWith("HTTP/1.1 401");
    }
  }

  @Test
  void anUnreadLargePageHoldsOthersBackUntilItsClientLeaves() throws Exception {
    try (ServedGateway gateway = withLargePosts(LONG)) {
      try (Socket stalled = gateway.connect()) {
        beginLargePage(stalled);
        assertThat(gateway.exchange(LARGE_PAGE))
            .startsWith("HTTP/1.1 503")
            .contains("large answers");
        assertThat(gateway.exchange("GET /v1/users/1/counters" + HEADERS + "\r\n"))
            .startsWith("HTTP/1.1 200");
      }
      awaitLargePage(gateway);
    }
  }

  @Test
  void aClientThatDoesNotReadIsClosed() throws Exception {
    try (ServedGateway gateway = withLargePosts(SHORT);
        Socket stalled = gateway.connect()) {
      beginLargePage(stalled);
      awaitLargePage(gateway);
      assertThat(new String(stalled.getInputStream().readAllBytes(), UTF_8))
          .doesNotContain("\"next\"");
    }
  }

  /** Their texts need escapes, so a page is larger than any socket's buffers. */
  private ServedGateway withLargePosts(Duration download) throws Exception {
    ServedGateway gateway =
        new ServedGateway(
            folder,
            new HttpLimits(
                new ByteBudget(BUDGET),
                new ByteBudget(BUDGET),
                download.multipliedBy(5),
                download));
    String fields = "'restaurant':7,'text':'" + "\\u0001".repeat(Event.MAX_TEXT_BYTES) + "'";
    for (int id = 0; id < 50; id++) {
      assertThat(gateway.exchange(write(Fixtures.event(1, id, "checkin", fields))))
          .startsWith("HTTP/1.1 200");
    }
    gateway.cluster.show();
    return gateway;
  }

  private static void beginLargePage(Socket socket) throws IOException {
    socket.getOutputStream().write(LARGE_PAGE.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(330)).asString(UTF_8).startsWith("HTTP/1.1 200");
  }

  private static void awaitLargePage(ServedGateway gateway) throws Exception {
    while (!gateway.exchange(LARGE_PAGE).startsWith("HTTP/1.1 200")) {
      Thread.sleep(100);
    }
  }

  private static String write(String body) {
    return "POST /v1/events" + HEADERS + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }
}
