package feedshift.host;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Real hosts on free loopback ports: a gateway and a row node in the east, a list node in the west.
 */
final class TestCluster implements AutoCloseable {
  static final int GATEWAY = 0;
  static final int ROW = 1;
  static final int WEST = 2;
  static final Duration PATIENCE = Duration.ofSeconds(20);
  static final Method<Blob, Blob> ECHO = Method.of(1, "echo", Blob.class, Blob.class);
  static final Method<Blob, Blob> READ = Method.of(2, "read", Blob.class, Blob.class).asStoreRead();
  static final Method<Blob, Blob> OTHER = Method.of(3, "other", Blob.class, Blob.class);

  record Blob(int number, byte[] bytes) {
    Blob(int number) {
      this(number, new byte[0]);
    }
  }

  final List<Throwable> crashes = new CopyOnWriteArrayList<>();
  final List<ClusterConfig.Node> nodes = new ArrayList<>();
  private final List<AutoCloseable> opened = new ArrayList<>();
  int shards = 1;
  String secret = "the cluster's secret";
  int rowLatencyMicros;
  ClusterConfig.@Nullable Tls tls;

  TestCluster(Path folder) throws IOException {
    List<ServerSocket> held = new ArrayList<>();
    for (Role role : List.of(Role.GATEWAY, Role.ROW, Role.LIST)) {
      nodes.add(
          new ClusterConfig.Node(
              role.toString(),
              role == Role.LIST ? Dc.WEST : Dc.EAST,
              List.of(role),
              "127.0.0.1",
              freePort(held),
              freePort(held),
              null,
              folder.resolve(role.toString()).toString(),
              2,
              64,
              0));
    }
    for (ServerSocket socket : held) {
      socket.close();
    }
  }

  Layout layout() {
    return new Layout(
        new ClusterConfig(
                1,
                "app",
                "admin",
                secret,
                1,
                shards,
                3,
                20,
                0,
                rowLatencyMicros,
                List.copyOf(nodes))
            .withTls(tls, null));
  }

  RealHost start(int node) {
    RealHost host = closeLater(new RealHost(layout(), node, crashes::add));
    host.serve(ECHO, (_, blob) -> CompletableFuture.completedFuture(blob));
    host.serve(READ, (_, blob) -> CompletableFuture.completedFuture(blob));
    return host;
  }

  <T extends AutoCloseable> T closeLater(T resource) {
    opened.add(resource);
    return resource;
  }

  static CompletableFuture<Blob> call(
      Loop loop, int node, Method<Blob, Blob> method, Blob request, Duration timeout) {
    CompletableFuture<Blob> outcome = new CompletableFuture<>();
    loop.execute(() ->
        loop.call(
            node, method, request, timeout, outcome::complete, outcome::completeExceptionally));
    return outcome.orTimeout(1, TimeUnit.MINUTES);
  }

  static Refused refusal(CompletableFuture<Blob> outcome) {
    Throwable failure = outcome.handle((_, thrown) -> thrown).join();
    assertThat(failure).isInstanceOf(Refused.class);
    return (Refused) failure;
  }

  static void awaitEcho(Loop loop, int node) {
    await(() ->
        call(loop, node, ECHO, new Blob(1), PATIENCE).handle((answer, _) -> answer != null).join());
  }

  static void await(BooleanSupplier condition) {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(end - System.nanoTime()).as("time left to wait").isPositive();
      LockSupport.parkNanos(5_000_000);
    }
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : opened) {
      resource.close();
    }
  }

  private static int freePort(List<ServerSocket> held) throws IOException {
    held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    return held.getLast().getLocalPort();
  }
}
