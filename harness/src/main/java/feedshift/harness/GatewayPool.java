package feedshift.harness;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one gateway. Each carries one request at a time. The pool grows
 * when all are busy, up to a bound as in any app server; past it requests wait, on their own clock.
 * Without the bound, one stall becomes a storm of connects that outlasts it.
 */
final class GatewayPool {
  private static final int MAX_ANSWER_BYTES = 16 << 20;
  private static final int CONNECT_TIMEOUT_MS = 3000;
  private static final long SHUN_NANOS = 1_000_000_000;
  private static final long SILENCE_NANOS = 1_000_000_000;

  private static final Request HEALTH_CHECK = Request.get("/readyz", "none", Duration.ofSeconds(1));

  private record Waiting(Request request, Consumer<Answer> callback, long deadline) {}

  private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
  private final IntSupplier maxConnections;
  private final EventLoop loop;
  private final URI url;
  private final String dc;
  private final String host;
  private final InetSocketAddress address;
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private byte[] scratch = new byte[0];
  private int connections;
  private long heardAt = System.nanoTime();
  private boolean down;
  private boolean checking;
  private long shunnedUntil = System.nanoTime();

  GatewayPool(EventLoop loop, URI url, String dc, IntSupplier maxConnections) {
    this.maxConnections = maxConnections;
    this.loop = loop;
    this.url = url;
    this.dc = dc;
    host = url.getAuthority();
    address = new InetSocketAddress(url.getHost(), url.getPort());
  }

  /**
   * False from when the gateway fails to answer until it passes a health check. One that has gone
   * silent is checked too, since a read takes long to time out.
   */
  boolean seemsUp() {
    long now = System.nanoTime();
    boolean silent = connections > idle.size() && now - heardAt > SILENCE_NANOS;
    if (!checking && (down ? now - shunnedUntil >= 0 : silent)) {
      checking = true;
      send(
          HEALTH_CHECK,
          answer -> {
            checking = false;
            if (answer.isOk()) {
              down = false;
            } else {
              shun();
            }
          });
    }
    return !down;
  }

  int openRequests() {
    return connections - idle.size() + queue.size();
  }

  private void shun() {
    down = true;
    shunnedUntil = System.nanoTime() + SHUN_NANOS;
  }

  /** Calls back exactly once, on the loop. The answer's body is good only during that call. */
  void send(Request request, Consumer<Answer> callback) {
    if (connections == idle.size()) {
      heardAt = System.nanoTime();
    }
    Connection connection = idle.pollLast();
    if (connection != null) {
      connection.send(request, callback);
    } else if (connections < maxConnections.getAsInt()) {
      connect(request, callback);
    } else {
      queue.add(new Waiting(request, callback, System.nanoTime() + request.timeout().toNanos()));
    }
  }

  /** Call when a connection has become idle or has gone. */
  private void sendWaiting() {
    while (!queue.isEmpty() && (!idle.isEmpty() || connections < maxConnections.getAsInt())) {
      Waiting next = queue.remove();
      if (System.nanoTime() - next.deadline() > 0) {
        next.callback()
            .accept(Answer.none(Answer.TIMED_OUT, "every connection to " + host + " is busy"));
      } else {
        send(next.request(), next.callback());
      }
    }
  }

  private void connect(Request request, Consumer<Answer> callback) {
    connections++;
    Connection connection = new Connection();
    ChannelFuture connected =
        new Bootstrap()
            .group(loop)
            .channel(Sockets.channel())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpResponseDecoder(),
                            new HttpObjectAggregator(MAX_ANSWER_BYTES),
                            connection);
                  }
                })
            .connect(address);
    var _ =
        connected.addListener(_ -> {
          if (connected.isSuccess()) {
            connection.channel = connected.channel();
            connection.send(request, callback);
          } else {
            connections--;
            shun();
            callback.accept(Answer.none(Answer.BROKEN, String.valueOf(connected.cause())));
            loop.execute(this::sendWaiting);
          }
        });
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable Channel channel;
    private @Nullable Consumer<Answer> waiting;
    private @Nullable Future<?> timer;

    void send(Request request, Consumer<Answer> callback) {
      Channel to = Objects.requireNonNull(channel);
      waiting = callback;
      timer =
          loop.schedule(
              () -> fail(Answer.TIMED_OUT, host + " was silent for " + request.timeout()),
              request.timeout().toNanos(),
              TimeUnit.NANOSECONDS);
      String head = request.head(url, dc);
      ByteBuf bytes = to.alloc().ioBuffer(head.length() + request.body().length);
      bytes.writeCharSequence(head, StandardCharsets.US_ASCII);
      var _ = to.writeAndFlush(bytes.writeBytes(request.body()), to.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (waiting == null || response.decoderResult().isFailure()) {
        fail(Answer.BROKEN, host + " sent a broken response");
        return;
      }
      heardAt = System.nanoTime();
      int length = response.content().readableBytes();
      if (scratch.length < length) {
        scratch = new byte[2 * length];
      }
      response.content().readBytes(scratch, 0, length);
      Consumer<Answer> callback = takeCallback();
      if (HttpUtil.isKeepAlive(response)) {
        idle.addLast(this);
      } else {
        var _ = context.close();
      }
      callback.accept(new Answer(response.status().code(), response.headers(), scratch, length));
      sendWaiting();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections--;
      fail(Answer.BROKEN, host + " closed the connection");
      sendWaiting();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(Answer.BROKEN, host + ": " + cause);
    }

    private void fail(int status, String why) {
      idle.remove(this);
      if (channel != null) {
        var _ = channel.close();
      }
      if (waiting != null) {
        shun();
        takeCallback().accept(Answer.none(status, why));
      }
    }

    private Consumer<Answer> takeCallback() {
      Consumer<Answer> callback = Objects.requireNonNull(waiting);
      waiting = null;
      Objects.requireNonNull(timer).cancel(false);
      return callback;
    }
  }
}
