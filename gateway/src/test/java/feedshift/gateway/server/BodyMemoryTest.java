package feedshift.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Layout;
import feedshift.gateway.Fixtures;
import feedshift.gateway.GatewayParts;
import feedshift.gateway.http.ByteBudget;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.parse.BodyParser;
import feedshift.host.RealHost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Heavy writers' bodies neither end a gateway nor shut other writers out. */
@Timeout(60)
class BodyMemoryTest {
  private static final String HEAD =
      "POST /v1/events HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer app\r\nContent-Type: application/json\r\n";

  @TempDir Path folder;

  @Test
  void uploadsThatHoldTheWholeBudgetLeaveRoomForAModestWrite() throws Exception {
    List<Socket> uploads = new ArrayList<>();
    try (ServedGateway gateway = new ServedGateway(folder, HttpLimits.forHeap(0))) {
      for (int i = 0; i < 40; i++) {
        Socket upload = gateway.connect();
        uploads.add(upload);
        String head = HEAD + "Expect: 100-continue\r\nContent-Length: %d\r\n\r\n";
        upload.getOutputStream().write(head.formatted(i < 20 ? 1 << 20 : 80_000).getBytes(UTF_8));
        assertThat(upload.getInputStream().read()).isPositive();
      }
      String body = Fixtures.checkin(1, 1) + " ".repeat(100_000);
      assertThat(gateway.exchange(HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body))
          .startsWith("HTTP/1.1 200");
    } finally {
      for (Socket upload : uploads) {
        upload.close();
      }
    }
  }

  @Test
  void theOverdraftIsForQuickBodiesAndKeepsRoomForSmallerOnes() {
    ByteBudget budget = new ByteBudget(16 << 20);
    assertThat(budget.tryTake(16 << 20, 16 << 20)).isTrue();
    AtomicLong nanos = new AtomicLong();
    RequestBody large = new RequestBody(budget, nanos::get);
    RequestBody other = new RequestBody(budget, nanos::get);
    assertThat(receive(large, 1_000_000, 1_000_000)).isTrue();
    assertThat(receive(other, 1_000_000, 1_000_000)).isFalse();
    other.release();
    assertThat(receive(other, 400_000, 200_000)).isTrue();

    nanos.set(Duration.ofSeconds(3).toNanos());
    assertThat(other.add(Unpooled.wrappedBuffer(new byte[1]))).isNotNull();
    other.release();
    large.release();
    assertThat(receive(other, 1_000_000, 1_000_000)).isTrue();
  }

  @Test
  void theLargestBodiesAreParsedOneAtATimeOnASmallHeapWhateverTheLoops() throws Exception {
    Layout layout = Fixtures.layout(_ -> 0, "http://127.0.0.1:1", folder.toString());
    RealHost host = new RealHost(layout, Fixtures.GATEWAY);
    try {
      GatewayNode node =
          GatewayParts.start(withSmallHeap(host), host.newLoop("shared"), layout).node();
      AtomicInteger running = new AtomicInteger();
      AtomicInteger most = new AtomicInteger();
      CountDownLatch done = new CountDownLatch(4);
      for (int i = 0; i < 4; i++) {
        Loop loop = host.newLoop("parser-" + i);
        loop.execute(() ->
            new BodyParser(node, loop)
                .parse(
                    new byte[Request.MAX_BODY_BYTES],
                    false,
                    _ -> {
                      most.accumulateAndGet(running.incrementAndGet(), Math::max);
                      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                      running.decrementAndGet();
                      throw new Problem(400, "parsed");
                    },
                    _ -> {},
                    _ -> done.countDown()));
      }
      done.await();
      assertThat(most).hasValue(1);
    } finally {
      host.close();
    }
  }

  private static Host withSmallHeap(Host host) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                method.getName().equals("heapBytes") ? 170L << 20 : method.invoke(host, arguments));
  }

  private static boolean receive(RequestBody body, int declared, int sent) {
    return body.expect(declared) == null
        && body.add(Unpooled.wrappedBuffer(new byte[sent])) == null;
  }
}
