package feedshift.gateway;

import feedshift.runtime.Host;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. It works on one request at a time and takes the next only when the last
 * answer has left, so pipelined requests keep their order and a slow reader holds only one answer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a failed write or close ends the connection anyway
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(15);

  private static final Duration LINGER_LIMIT = Duration.ofSeconds(10);

  /** The last of so many waiting requests ends the connection, and the client repeats the rest. */
  private static final int MOST_PIPELINED = 128;

  private static final byte[] NO_BODY = {};

  private final SocketChannel channel;
  private final Gateway gateway;
  private final Host host;
  private final HttpLimits limits;
  private final RequestBody body;
  private final String client;
  private final ArrayDeque<HttpObject> unread = new ArrayDeque<>();

  /** The request whose body is being collected; while null, content is dropped. */
  private @Nullable Request receiving;

  private boolean keepAlive;
  private boolean oldProtocol;
  private boolean headOnly;
  private boolean busy;
  private boolean draining;
  private boolean closing;
  private boolean inputEnded;
  private long deadlineNanos;
  private int unsentBytes;
  private int unreadRequests;
  private boolean overflowed;

  HttpConnection(SocketChannel channel, Gateway gateway, Host host, HttpLimits limits) {
    this.channel = channel;
    this.gateway = gateway;
    this.host = host;
    this.limits = limits;
    body = new RequestBody(limits.bodies());
    client = channel.remoteAddress() == null ? "unknown" : channel.remoteAddress().getHostString();
    allow(IDLE_LIMIT);
  }

  void closeIfOverdue() {
    if (host.nanoTime() - deadlineNanos > 0) {
      channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    overflowed |= message instanceof HttpRequest && unreadRequests == MOST_PIPELINED;
    if (closing || overflowed || !(message instanceof HttpObject part)) {
      ReferenceCountUtil.release(message);
      return;
    }
    unreadRequests += part instanceof HttpRequest ? 1 : 0;
    unread.add(part);
    drain();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      drain();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stopReading();
    if (!busy) {
      body.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && !(cause.getCause() instanceof SSLException)) {
      LOG.warn("Closing a client's connection", cause);
    }
    channel.close();
  }

  private void drain() {
    if (draining) {
      return;
    }
    draining = true;
    while (!busy && !unread.isEmpty()) {
      HttpObject part = unread.remove();
      try {
        take(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    draining = false;
    channel.config().setAutoRead(unread.isEmpty());
    if (inputEnded && !busy) {
      channel.close();
    }
  }

  private void take(HttpObject part) {
    if (part instanceof HttpRequest head) {
      begin(head);
    }
    Request request = receiving;
    if (request == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      keepAlive = false;
      refuse(request, malformed(part.decoderResult().cause()));
    } else if (part instanceof HttpContent content) {
      Problem problem = body.add(content.content());
      if (problem != null) {
        refuse(request, problem);
      } else if (content instanceof LastHttpContent) {
        receiving = null;
        busy = true;
        allow(IDLE_LIMIT);
        gateway.handle(request.withBody(body.take()), response -> sendIfRoom(request, response));
      }
    }
  }

  private void begin(HttpRequest head) {
    Request request =
        new Request(
            head.method().name(),
            HttpRules.originForm(head.uri()),
            head.headers()::get,
            NO_BODY,
            client);
    receiving = request;
    unreadRequests--;
    keepAlive = HttpUtil.isKeepAlive(head) && !(overflowed && unreadRequests == 0);
    headOnly = request.method().equals("HEAD");
    allow(limits.upload());
    if (head.decoderResult().isFailure()) {
      return;
    }
    oldProtocol = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    Problem broken = HttpRules.check(head);
    if (broken != null) {
      keepAlive = false;
      refuse(request, broken);
      return;
    }
    boolean awaitsContinue = HttpUtil.is100ContinueExpected(head);
    Problem problem =
        gateway.screen(
            request,
            HttpUtil.isTransferEncodingChunked(head) ? -1 : HttpUtil.getContentLength(head, 0L));
    if (problem != null) {
      keepAlive &= !awaitsContinue; // the client may or may not send the body now
      refuse(request, problem);
    } else if (awaitsContinue) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private static Problem malformed(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ -> new Problem(414, "the request line exceeds 32 KiB");
      case TooLongHttpHeaderException _ -> new Problem(431, "the headers exceed 32 KiB");
      default -> new Problem(400, "the request is not valid HTTP");
    };
  }

  private void refuse(Request request, Problem problem) {
    receiving = null;
    busy = true;
    gateway.refuse(request, problem, this::send);
  }

  /** A page can take megabytes, which stay here for as long as its client does not read. */
  private void sendIfRoom(Request request, Response response) {
    int bytes = response.body().remaining();
    if (bytes <= ByteBudget.SMALL_BYTES) {
      send(response);
    } else if (limits.answers().tryOverdraw(bytes)) {
      unsentBytes = bytes;
      send(response);
    } else {
      refuse(request, new Problem(503, "too many large answers wait for their clients"));
    }
  }

  private void send(Response response) {
    body.release();
    HttpResponseStatus status = HttpRules.status(response.status());
    Response.Stream stream = response.stream();
    HttpResponse head;
    if (stream == null) {
      ByteBuf content =
          channel.alloc().ioBuffer(response.body().remaining()).writeBytes(response.body());
      head = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, content);
      head.headers().setInt("Content-Length", content.readableBytes());
    } else {
      head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
      HttpUtil.setTransferEncodingChunked(head, !oldProtocol);
      keepAlive &= !oldProtocol;
    }
    response.headers().forEach(head.headers()::add);
    HttpRules.complete(head, host.wallMillis());
    if (!keepAlive || oldProtocol) {
      head.headers().set("Connection", keepAlive ? "keep-alive" : "close");
    }
    write(head, stream == null ? this::answered : () -> pull(stream));
  }

  private void pull(Response.Stream stream) {
    if (headOnly) {
      write(LastHttpContent.EMPTY_LAST_CONTENT, this::answered);
      return;
    }
    // A failure closes the connection without the last chunk, which tells the client.
    stream.next(
        chunk -> {
          if (chunk.length == 0) {
            write(LastHttpContent.EMPTY_LAST_CONTENT, this::answered);
          } else {
            write(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)), () -> pull(stream));
          }
        },
        channel::close);
  }

  private void write(HttpObject part, Runnable onSent) {
    allow(limits.download());
    ChannelFuture sent = channel.writeAndFlush(part);
    sent.addListener(_ -> {
      if (unsentBytes > 0) {
        limits.answers().giveBack(unsentBytes);
        unsentBytes = 0;
      }
      if (sent.isSuccess()) {
        onSent.run();
      } else {
        channel.close();
      }
    });
  }

  private void answered() {
    busy = false;
    allow(keepAlive ? IDLE_LIMIT : LINGER_LIMIT);
    if (!keepAlive) {
      // Closing with input unread would reset the connection, and could lose the answer.
      stopReading();
      endOutput();
    }
    drain();
  }

  /** Netty ends the socket's output behind TLS's back, which a client takes for a truncation. */
  private void endOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      channel.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(_ -> channel.shutdownOutput());
    }
  }

  private void stopReading() {
    closing = true;
    unread.forEach(ReferenceCountUtil::release);
    unread.clear();
  }

  private void allow(Duration limit) {
    deadlineNanos = host.nanoTime() + limit.toNanos();
  }
}
