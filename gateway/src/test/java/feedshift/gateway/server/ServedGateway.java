package feedshift.gateway.server;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.FakeCluster;
import feedshift.gateway.Fixtures;
import feedshift.host.RealHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway on a loopback port, in front of a {@link FakeCluster}. */
final class ServedGateway implements AutoCloseable {
  final FakeCluster cluster = new FakeCluster();
  final int port;
  private final List<RealHost> hosts = new ArrayList<>();

  ServedGateway(Path folder, HttpLimits limits) throws IOException, InterruptedException {
    this(folder, limits, null, false, List.of(), _ -> {});
  }

  /** It is ready only after its {@link GatewayWarmup}, as in a real node. */
  static ServedGateway rehearsed(Path folder, HttpLimits limits)
      throws IOException, InterruptedException {
    return rehearsed(folder, limits, List.of());
  }

  /** The same beside another gateway, which has lately served these reads. */
  static ServedGateway rehearsed(Path folder, HttpLimits limits, List<String> lent)
      throws IOException, InterruptedException {
    return rehearsed(folder, limits, lent, _ -> {});
  }

  /** The same with a cluster that is prepared before the gateway starts. */
  static ServedGateway rehearsed(
      Path folder, HttpLimits limits, List<String> lent, Consumer<FakeCluster> prepare)
      throws IOException, InterruptedException {
    return new ServedGateway(folder, limits, null, true, lent, prepare);
  }

  /** With a certificate, it serves HTTPS. */
  ServedGateway(Path folder, HttpLimits limits, ClusterConfig.@Nullable Tls tls)
      throws IOException, InterruptedException {
    this(folder, limits, tls, false, List.of(), _ -> {});
  }

  private ServedGateway(
      Path folder,
      HttpLimits limits,
      ClusterConfig.@Nullable Tls tls,
      boolean rehearses,
      List<String> lent,
      Consumer<FakeCluster> prepare)
      throws IOException, InterruptedException {
    prepare.accept(cluster);
    List<ServerSocket> free = new ArrayList<>();
    while (free.size() <= Fixtures.NODES) {
      free.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    }
    port = free.getLast().getLocalPort();
    String url = (tls == null ? "http" : "https") + "://127.0.0.1:" + port;
    Layout layout =
        new Layout(
            Fixtures.layout(node -> free.get(node).getLocalPort(), url, folder.toString())
                .config()
                .withTls(null, tls));
    RealHost lender = lent.isEmpty() ? null : addLender(layout, folder, lent);
    for (int node = 0; node < Fixtures.NODES; node++) {
      free.get(node).close();
      hosts.add(new RealHost(layout, node));
      cluster.serveOn(hosts.getLast());
    }
    if (lender != null) {
      hosts.add(lender);
    }
    free.getLast().close();
    GatewayRole role = GatewayRole.start(hosts.getFirst(), layout, limits, rehearses);
    while (!role.isReady()) {
      Thread.sleep(10);
    }
  }

  private static RealHost addLender(Layout layout, Path folder, List<String> lent)
      throws IOException {
    List<ClusterConfig.Node> nodes = new ArrayList<>(layout.config().nodes());
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      nodes.add(
          ClusterConfig.Node.unplaced("lender", Dc.EAST, List.of(Role.GATEWAY), 1, 256)
              .withAddress(
                  "127.0.0.1", free.getLocalPort(), 0, "http://127.0.0.1:" + free.getLocalPort())
              .withDataDir(folder + "/lender"));
    }
    layout.update(layout.config().withNodes(nodes));
    RealHost lender = new RealHost(layout, Fixtures.NODES);
    lender.serve(
        BorrowedReads.RECENT_READS,
        (_, _) -> CompletableFuture.completedFuture(new BorrowedReads.Sample(lent)));
    return lender;
  }

  Socket connect() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return socket;
  }

  /** Sends raw text, ends the output, and reads until the gateway closes the connection. */
  String exchange(String text) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Override
  public void close() {
    hosts.forEach(RealHost::close);
  }
}
