package feedshift.gateway.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Deals new connections out to the loops, which are not one Netty group.
 *
 * <p>Clients that give up on an overloaded gateway connect again, and that costs more than a
 * refusal. In such a flood, the system's queue of new connections is left alone while reads can use
 * the time. Then only its newest are taken, since the others' clients will have gone before an
 * answer. See journal/overload.md.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
  static final int BACKLOG = 4096;

  /** A full loop makes few rounds a second. With Netty's 16, new clients then wait for seconds. */
  private static final int TAKEN_AT_ONCE = 256;

  private static final long LONGEST_REST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** Sets how many connections Netty accepts in one round of the loop. */
  final ServerChannelRecvByteBufAllocator round = new ServerChannelRecvByteBufAllocator();

  private final List<HttpConnections> servers;
  private final Consumer<SocketChannel> secure;
  private final LongSupplier clock;
  private final List<SocketChannel> accepted = new ArrayList<>();
  private int next;

  Acceptor(List<HttpConnections> servers, Consumer<SocketChannel> secure, LongSupplier clock) {
    this.secure = secure;
    this.servers = servers;
    this.clock = clock;
    round.maxMessagesPerRead(TAKEN_AT_ONCE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object channel) {
    accepted.add((SocketChannel) channel);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    int surplus = accepted.size() - TAKEN_AT_ONCE;
    for (SocketChannel channel : accepted) {
      next = (next + 1) % servers.size();
      if (surplus-- > 0) {
        servers.get(next).turnAway(channel);
      } else {
        secure.accept(channel);
        servers.get(next).adopt(channel);
      }
    }
    accepted.clear();
    goOnInTime(context, clock.getAsLong() + LONGEST_REST_NANOS);
  }

  private void goOnInTime(ChannelHandlerContext context, long restsUntil) {
    boolean isFlooded = servers.stream().anyMatch(HttpConnections::isFlooded);
    boolean rests =
        servers.get(next).acceptPauseNanos() > 0
            || (isFlooded
                && clock.getAsLong() - restsUntil < 0
                && servers.stream().anyMatch(server -> server.gateway.readLoop().hasQueue()));
    round.maxMessagesPerRead(isFlooded ? BACKLOG : TAKEN_AT_ONCE);
    context.channel().config().setAutoRead(!rests);
    if (rests) {
      var _ =
          context
              .executor()
              .schedule(() -> goOnInTime(context, restsUntil), TICK_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
