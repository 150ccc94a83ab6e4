package feedshift.store.space;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six row nodes hold three copies, so each will sort half of the events. */
class IdleMemoryTest {
  private static final long MIB = 1 << 20;

  private final SimWorld world = new SimWorld(1);
  private final Host plain = world.host(3);
  private long reservedBytes;
  private final IdleMemory memory = new IdleMemory(hostWithCache(200 * MIB), layout());

  @Test
  void itTakesNothingForAShortLogAndNoMoreThanItsCacheForALongOne() {
    follow(100_000, true);
    assertThat(reservedBytes).isZero();
    follow(3_000_000, true);
    assertThat(reservedBytes).isEqualTo(64 * MIB);
    follow(1_000_000_000, true);
    assertThat(reservedBytes).isEqualTo(192 * MIB);
  }

  @Test
  void aNodeThatIsNotIdleTakesNothing() {
    follow(1_000_000_000, false);
    assertThat(reservedBytes).isZero();
  }

  private void follow(long events, boolean isIdle) {
    for (int turn = 0; turn < 10; turn++) {
      memory.follow(new Cut(1, new long[] {events, 0}, new int[] {1}), isIdle);
      world.runFor(Duration.ofMillis(100));
    }
  }

  private Host hostWithCache(long bytes) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "cacheBytes" -> bytes;
                  case "reserve" -> {
                    reservedBytes += (long) arguments[0];
                    yield plain.reserve((long) arguments[0]);
                  }
                  default -> method.invoke(plain, arguments);
                });
  }

  private static Layout layout() {
    var nodes = IntStream.range(0, 9).mapToObj(IdleMemoryTest::node).toList();
    return new Layout(new ClusterConfig(1, "app", "admin", "secret", 1, 2, 3, 20, 0, 0, nodes));
  }

  private static ClusterConfig.Node node(int number) {
    List<Role> roles = List.of(number < 3 ? Role.LOG : Role.ROW);
    return new ClusterConfig.Node(
        "n" + number, Dc.EAST, roles, "n" + number, number, 0, null, "n" + number, 2, 256, 0);
  }
}
