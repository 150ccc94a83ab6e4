package feedshift.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Watchers of counters, and a reader of the whole stream in each data center, beside the traffic.
 */
final class Listeners {
  private static final int SUBJECTS_PER_WATCHER = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Rig rig;
  private final List<Watcher> watchers = new ArrayList<>();
  private final List<Thread> readers = new ArrayList<>();
  private final long[] streamed = new long[2];
  private final AtomicLong longestBacklogNanos = new AtomicLong();
  private final AtomicLong updates = new AtomicLong();
  private final long eventsBefore;
  private volatile boolean isEnding;

  /** Call it before the traffic begins. It returns once all have been started. */
  Listeners(Rig rig, Workload workload, List<Subject> subjects, int count) {
    this.rig = rig;
    eventsBefore = workload.events();
    for (int dc : List.of(0, 1)) {
      Client client = rig.newClient(dc);
      String now = page(client, "now").path("position").asString();
      readers.add(Thread.ofPlatform().daemon().start(() -> readStream(client, dc, now)));
    }
    for (int i = 0; i < count; i++) {
      List<Subject> own = new ArrayList<>();
      for (int k = 0; k < SUBJECTS_PER_WATCHER; k++) {
        own.add(subjects.get((i + k * count) % subjects.size()));
      }
      List<URI> gateways = rig.cluster().gateways(i % 2);
      watchers.add(
          new Watcher(
              i % 2, gateways.get(i / 2 % gateways.size()), Subject.batchPath(workload, own)));
      Threads.sleep(Duration.ofMillis(1));
    }
  }

  /** Call it once all events are visible. It checks what each has got, and gives the figures. */
  ObjectNode finish(Workload workload) {
    isEnding = true;
    while (readers.stream().anyMatch(Thread::isAlive)) {
      Threads.sleep(Duration.ofMillis(50));
    }
    long saved = workload.events() - eventsBefore;
    if (streamed[0] != saved || streamed[1] != saved) {
      throw new RunFailed(
          "the streams gave %d and %d events, of %d".formatted(streamed[0], streamed[1], saved));
    }
    List<Client> clients = List.of(rig.newClient(0), rig.newClient(1));
    List<Watcher> open = watchers.stream().filter(Watcher::isOpen).toList();
    open.parallelStream().forEach(watcher -> watcher.check(clients.get(watcher.dc)));
    for (Watcher watcher : watchers) {
      var _ = watcher.channel.close();
    }
    return JsonMapper.shared()
        .createObjectNode()
        .put("stream_events", saved)
        .put("stream_longest_backlog_ms", longestBacklogNanos.get() / 1_000_000)
        .put("watchers", watchers.size())
        .put("watchers_open_to_the_end", open.size())
        .put("watcher_events", updates.get());
  }

  private void readStream(Client client, int dc, String start) {
    String position = start;
    long caughtUpAt = System.nanoTime();
    for (boolean isDone = false; !isDone; ) {
      boolean isLast = isEnding;
      JsonNode page = page(client, position + "&wait=1");
      position = page.path("position").asString();
      streamed[dc] +=
          page.path("events")
              .valueStream()
              .filter(event -> !LiveComments.TYPES.contains(event.path("type").asString("")))
              .count();
      if (page.path("more").asBoolean()) {
        longestBacklogNanos.accumulateAndGet(System.nanoTime() - caughtUpAt, Math::max);
      } else {
        caughtUpAt = System.nanoTime();
        isDone = isLast;
      }
    }
  }

  private JsonNode page(Client client, String after) {
    String path = "/v1/stream?limit=10000&after=" + after;
    return client.insist(Request.get(path, rig.cluster().adminToken(), TIMEOUT)).ok().json();
  }

  /** It reads lines and no HTTP, since each event is one chunk and its data is one line. */
  private final class Watcher extends LineBasedFrameDecoder {
    final int dc;
    final Channel channel;
    private final Request request;
    private final String head;
    private volatile @Nullable String last;
    private volatile boolean hasEnded;

    Watcher(int dc, URI gateway, String path) {
      super(1 << 16);
      this.dc = dc;
      request = Request.get(path, rig.cluster().appToken(), TIMEOUT);
      head =
          request
              .head(gateway, Share.DC_NAMES.get(dc))
              .replaceFirst("\r\n", "\r\nAccept: text/event-stream\r\n");
      channel =
          new Bootstrap()
              .group(rig.nextLoop())
              .channel(NioSocketChannel.class)
              .handler(this)
              .connect(gateway.getHost(), gateway.getPort())
              .channel();
    }

    boolean isOpen() {
      return channel.isOpen() && last != null && !hasEnded;
    }

    void check(Client client) {
      JsonNode now = client.insist(request).ok().json();
      if (!now.equals(JsonMapper.shared().readTree(last))) {
        throw new RunFailed("a watcher was left with " + last + ", and a read gives " + now);
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ = context.writeAndFlush(Unpooled.copiedBuffer(head, UTF_8));
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      while (super.decode(context, in) instanceof ByteBuf frame) {
        String line = frame.toString(UTF_8);
        frame.release();
        if (line.startsWith("data: ")) {
          last = line.substring("data: ".length());
          updates.incrementAndGet();
        } else if (line.equals("0")) {
          hasEnded = true;
        }
      }
      return null;
    }
  }
}
