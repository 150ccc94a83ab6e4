package feedshift.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.core.feed.FeedKey;
import feedshift.gateway.GatewayParts;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.Session;
import feedshift.gateway.token.Cursor;
import feedshift.host.client.NettyLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a gateway call itself before it says that it is ready, so that it and the nodes behind it
 * load and compile their code on no client's time. Nothing is saved, and no call counts as a
 * request. The calls come over loopback, with a token that never leaves the process.
 *
 * <p>Made-up reads find only empty feeds. So beside a busy gateway it also repeats that one's
 * reads, as many as it has lately served, and goes on while its own hot set fills.
 *
 * <p>After an outage of the whole data center it is brief, and borrows nothing. Otherwise the first
 * gateway to be ready would get all reads, and the others would go on rehearsing beside it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // the time limit ends a rehearsal whose socket fails
final class GatewayWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayWarmup.class);
  private static final List<String> READS =
      List.of(
          "/v1/users/%d/feed",
          "/v1/users/%d/posts?viewer=3&limit=4",
          "/v1/users/%d/counters?viewer=3",
          "/v1/restaurants/%d/feed?limit=5&viewer=3",
          "/v1/users/%d/posts/1",
          "/v1/users/%d/feed?limit=5&newer_than="
              + new Cursor(new FeedKey(0, 0, 0), null, "").encode(),
          "/v1/counters?users=%d,3&restaurants=3&posts=1:2",
          "/v1/restaurants/%d/rating",
          "/v1/users/%d/follows/3");

  /** Its last line has it refused whole, once the others have been parsed. */
  private static final String INVALID_WRITE =
      """
      {"id":1,"actor":1,"time":1767225600000,"type":"review","restaurant":7,"rating":5,"text":"a"}
      {"id":"2","actor":2,"time":"2026-01-01T00:00:00Z","type":"like","post":{"author":1,"id":1}}
      {"id":3,"actor":3,"time":1767225600000,"type":"follow","user":1}
      {}
      """;

  /** A method is compiled once it has run a few hundred times. */
  private static final int CALLS = 1000;

  private static final int CONNECTIONS = 8;
  private static final Duration LONGEST = Duration.ofSeconds(10);
  private static final Duration LONGEST_BESIDE_A_BUSY_ONE = Duration.ofSeconds(30);
  private static final Duration LONGEST_AFTER_AN_OUTAGE = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(20);

  private final GatewayParts parts;
  private final GatewayNode node;
  private final NettyLoop loop;
  private final List<HttpConnections> servers;
  private final BorrowedReads borrowed;
  private final String authorization;
  private final List<NioSocketChannel> channels = new ArrayList<>();
  private int calls;
  private int idleCallers;
  private boolean followsAnOutage;

  private GatewayWarmup(GatewayParts parts, NettyLoop loop, List<HttpConnections> servers) {
    this.parts = parts;
    node = parts.node();
    this.loop = loop;
    this.servers = servers;
    borrowed = new BorrowedReads(node, loop);
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    authorization = "Bearer " + HexFormat.of().formatHex(secret);
  }

  /** Call before anyone can ask the node whether it is ready. */
  static void start(GatewayParts parts, NettyLoop loop, List<HttpConnections> servers) {
    GatewayWarmup rehearsal = new GatewayWarmup(parts, loop, servers);
    parts.node().beginRehearsal(rehearsal.authorization);
    BorrowedReads.lendFrom(parts.node());
    loop.execute(rehearsal.borrowed::start);
    loop.execute(rehearsal::awaitCluster);
  }

  private void awaitCluster() {
    if (node.whyNotServing() != null) {
      followsAnOutage |= node.lacksAShard() && node.safeCut().events() > 0;
      loop.schedule(POLL, this::awaitCluster);
      return;
    }
    if (followsAnOutage) {
      borrowed.close();
    }
    loop.schedule(followsAnOutage ? LONGEST_AFTER_AN_OUTAGE : LONGEST, this::endUnlessSpared);
    loop.schedule(LONGEST_BESIDE_A_BUSY_ONE, this::end);
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      while (channels.size() < CONNECTIONS) {
        NioSocketChannel channel =
            new NioSocketChannel(SocketChannel.open(listener.getLocalAddress()));
        servers
            .get(channels.size() % servers.size())
            .adopt(new NioSocketChannel(listener.accept()));
        channel.pipeline().addLast(new HttpClientCodec(), new Caller());
        channels.add(channel);
        loop.eventLoop().register(channel);
      }
    } catch (IOException e) {
      LOG.warn("This gateway goes on without warming up, because it cannot call itself", e);
      end();
    }
  }

  private void endUnlessSpared() {
    if (needsMore()) {
      loop.schedule(POLL, this::endUnlessSpared);
    } else {
      end();
    }
  }

  /** Whether another gateway carries a load that this one is not fit for yet. */
  private boolean needsMore() {
    return borrowed.served() > CALLS && (calls < borrowed.served() || parts.isHotSetWarming());
  }

  private void end() {
    borrowed.close();
    channels.forEach(NioSocketChannel::close);
    node.endRehearsal();
  }

  private FullHttpRequest request(int number) {
    int kind = number % (READS.size() + 1);
    FullHttpRequest request =
        kind < READS.size()
            ? new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, read(kind, number))
            : new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.POST,
                "/v1/events",
                Unpooled.copiedBuffer(INVALID_WRITE, UTF_8));
    request
        .headers()
        .set("Host", "localhost")
        .set("Authorization", authorization)
        .set("Content-Type", "application/x-ndjson")
        .set("Content-Length", request.content().readableBytes());
    return request;
  }

  private String read(int kind, int number) {
    List<String> real = borrowed.uris();
    return number < CALLS ? READS.get(kind).formatted(number) : real.get(number % real.size());
  }

  /** Makes one call after another, half of them in a session. */
  private final class Caller extends SimpleChannelInboundHandler<HttpObject> {
    private String session = "";

    @Override
    public void channelActive(ChannelHandlerContext context) {
      callNext(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpResponse head) {
        session = head.headers().get(Session.HEADER, "");
      }
      if (part instanceof LastHttpContent) {
        callNext(context);
      }
    }

    private void callNext(ChannelHandlerContext context) {
      if (calls < CALLS || needsMore()) {
        FullHttpRequest request = request(calls++);
        if (loop.random().nextBoolean()) {
          request.headers().set(Session.HEADER, session);
        }
        context.writeAndFlush(request);
      } else if (++idleCallers == CONNECTIONS) {
        end();
      }
    }
  }
}
