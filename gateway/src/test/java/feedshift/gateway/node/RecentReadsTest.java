package feedshift.gateway.node;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.gateway.http.GatewayMetrics.Kind;
import org.junit.jupiter.api.Test;

class RecentReadsTest {
  private static final long SECOND = 1_000_000_000;

  private final RecentReads reads = new RecentReads();

  @Test
  void onlyAppsReadsThatHaveJustBeenServedAreLent() {
    serve(Kind.PAGE, "/old", 200, 0);
    serve(Kind.PAGE, "/page", 200, 10);
    serve(Kind.PAGE, "/without-a-token", 401, 10);
    serve(Kind.ADMIN, "/export", 200, 10);
    serve(Kind.WRITE, "/events", 200, 10);
    assertThat(reads.sample(20 * SECOND)).containsExactly("/page");
  }

  @Test
  void aGatewayThatTurnsReadsAwayKeepsNoOtherWaiting() {
    serve(Kind.PAGE, "/page", 200, 0);
    serve(Kind.PAGE, "/page", 503, 0);
    assertThat(reads.sample(SECOND)).isEmpty();
  }

  private void serve(Kind kind, String uri, int status, long second) {
    for (int i = 0; i < RecentReads.ONE_IN; i++) {
      reads.note(kind, uri, status, second * SECOND);
    }
  }
}
