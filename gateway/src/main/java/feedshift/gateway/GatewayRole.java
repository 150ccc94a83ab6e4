package feedshift.gateway;

import feedshift.core.ClusterConfig;
import feedshift.core.Layout;
import feedshift.host.NettyLoop;
import feedshift.host.RealHost;
import feedshift.runtime.Host;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The gateway on a real machine: HTTP/1.1 in front of one {@link Gateway} for each loop. A client's
 * socket and its reads' calls share a thread, so a page never changes threads. It stops with its
 * host.
 */
public final class GatewayRole {
  /** Few loops, since only calls from one loop share packets, and the kernel needs cores too. */
  private static final int CORES_PER_LOOP = 4;

  private static final int MAX_LINE_BYTES = 32 * 1024;
  private static final int MAX_CONNECTIONS_PER_LOOP = 16 * 1024;
  private static final int SWEEPS_PER_UPLOAD = 12;

  private final GatewayNode node;

  private GatewayRole(GatewayNode node) {
    this.node = node;
  }

  /** Returns once the node's {@code url} is bound. */
  public static GatewayRole start(RealHost host, Layout layout) {
    return start(host, layout, HttpLimits.forHeap(host.heapBytes()));
  }

  static GatewayRole start(RealHost host, Layout layout, HttpLimits limits) {
    List<NettyLoop> loops =
        IntStream.range(0, Math.max(1, host.cores() / CORES_PER_LOOP))
            .mapToObj(i -> host.newUrgentLoop("gateway-" + i))
            .toList();
    NettyLoop shared = host.cores() > 1 ? host.newLoop("gateway-shared") : loops.getFirst();
    GatewayNode node = GatewayNode.start(host, shared, layout);

    List<Server> servers =
        loops.stream()
            .map(loop -> new Server(host, loop, new Gateway(host, loop, layout, node), limits))
            .toList();
    AdminRelay.serve(host, layout, loops.getFirst(), servers.getFirst().gateway);
    ClusterConfig.Node self = layout.node(host.node());
    listen(shared, servers, self.servesHttps() ? host::secureHttp : _ -> {}, address(self));
    if (host.gainsFromRehearsal()) {
      Rehearsal.start(
          node,
          shared,
          () ->
              listen(
                  shared,
                  servers,
                  _ -> {},
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }
    return new GatewayRole(node);
  }

  private static Channel listen(
      NettyLoop loop,
      List<Server> servers,
      Consumer<SocketChannel> secure,
      InetSocketAddress address) {
    return new ServerBootstrap()
        .group(loop.eventLoop())
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, 4096)
        .handler(new Acceptor(servers, secure))
        .childHandler(new ChannelInboundHandlerAdapter())
        .bind(address)
        .syncUninterruptibly()
        .channel();
  }

  public boolean isReady() {
    return node.isReady();
  }

  private static InetSocketAddress address(ClusterConfig.Node node) {
    URI url =
        URI.create(
            Objects.requireNonNull(node.url(), () -> "the gateway " + node.name() + " has no url"));
    return RealHost.listenAddress(url.getHost(), url.getPort());
  }

  /** Deals new connections out to the loops, which are not one Netty group. */
  private static final class Acceptor extends ChannelInboundHandlerAdapter {
    private final List<Server> servers;
    private final Consumer<SocketChannel> secure;
    private int next;

    Acceptor(List<Server> servers, Consumer<SocketChannel> secure) {
      this.secure = secure;
      this.servers = servers;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      next = (next + 1) % servers.size();
      secure.accept((SocketChannel) accepted);
      servers.get(next).adopt((SocketChannel) accepted);
    }
  }

  /** One loop's connections. */
  @SuppressWarnings("FutureReturnValueIgnored") // nothing is left to do if closing fails
  private static final class Server {
    private final Host host;
    private final NettyLoop loop;
    private final Gateway gateway;
    private final HttpLimits limits;
    private final Set<HttpConnection> connections = new LinkedHashSet<>();

    Server(Host host, NettyLoop loop, Gateway gateway, HttpLimits limits) {
      this.host = host;
      this.loop = loop;
      this.gateway = gateway;
      this.limits = limits;
      loop.execute(() ->
          loop.every(
              limits.upload().dividedBy(SWEEPS_PER_UPLOAD),
              () -> List.copyOf(connections).forEach(HttpConnection::closeIfOverdue)));
    }

    void adopt(SocketChannel channel) {
      channel.config().setAllowHalfClosure(true);
      HttpConnection connection = new HttpConnection(channel, gateway, host, limits);
      HttpDecoderConfig sizes =
          new HttpDecoderConfig()
              .setMaxInitialLineLength(MAX_LINE_BYTES)
              .setMaxHeaderSize(MAX_LINE_BYTES)
              .setMaxChunkSize(64 * 1024);
      // The codec's own limit on pipelining drops the waiting requests unanswered.
      channel.pipeline().addLast(new HttpServerCodec(sizes, Integer.MAX_VALUE), connection);
      loop.eventLoop()
          .register(channel)
          .addListener(registered -> {
            if (!registered.isSuccess()) {
              return;
            }
            connections.add(connection);
            channel.closeFuture().addListener(_ -> connections.remove(connection));
            if (connections.size() > MAX_CONNECTIONS_PER_LOOP) {
              channel.close();
            }
          });
    }
  }
}
