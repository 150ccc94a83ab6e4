package feedshift.host.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections and deals them out to threads in turn. Stopping the first thread ends it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Listener extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int BACKLOG = 4096;

  private final List<EventLoop> threads;
  private final Consumer<Channel> setUp;
  private int next;

  private Listener(List<EventLoop> threads, Consumer<Channel> setUp) {
    this.threads = threads;
    this.setUp = setUp;
  }

  public static void open(
      InetSocketAddress address, List<EventLoop> threads, Consumer<Channel> setUp) {
    boolean isNio = ((IoEventLoop) threads.getFirst()).isIoType(NioIoHandler.class);
    Channel socket = isNio ? new NioServerSocketChannel() : new EpollServerSocketChannel();
    socket.config().setOption(ChannelOption.SO_REUSEADDR, true);
    socket.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    socket.pipeline().addLast(new Listener(threads, setUp));
    threads.getFirst().register(socket).syncUninterruptibly();
    ChannelFuture bound = socket.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String message = "cannot listen on " + address + ": " + bound.cause().getMessage();
      throw new UncheckedIOException(message, new IOException(bound.cause()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    setUp.accept(accepted);
    next = (next + 1) % threads.size();
    threads.get(next).register(accepted);
  }

  /** Accepting fails when files run out. A pause keeps that from becoming a busy loop. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.warn("Cannot accept a connection: {}", cause.toString());
    var config = context.channel().config().setAutoRead(false);
    context.executor().schedule(() -> config.setAutoRead(true), 1, TimeUnit.SECONDS);
  }
}
