package feedshift.peers;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** A Redis server with no persistence. A feed is a sorted set whose members sort as bytes. */
final class Redis implements AutoCloseable {
  private static final int TIMEOUT_MS = 120_000;
  private static final int PIPELINE_DEPTH = 1000;

  private final int port = Child.freePort();
  private final Child server;

  Redis(Path program, Scratch scratch) throws IOException {
    Path folder = Files.createDirectories(scratch.resolve("redis"));
    server =
        new Child(
            List.of(
                program.toString(),
                "--bind",
                Child.HOST,
                "--port",
                Integer.toString(port),
                "--dir",
                folder.toString(),
                "--save",
                "",
                "--appendonly",
                "no",
                "--latency-tracking",
                "no",
                "--zset-max-listpack-entries",
                "512"),
            folder.resolve("log"),
            scratch);
    server.awaitOutput("Ready to accept connections");
  }

  ProcessHandle process() {
    return server.process();
  }

  Client newClient() {
    return new Client(
        new Jedis(
            Child.HOST,
            port,
            DefaultJedisClientConfig.builder()
                .timeoutMillis(TIMEOUT_MS)
                .autoNegotiateProtocol(false)
                .build()));
  }

  /** All keys, in the groups that a scan gives them. */
  List<List<byte[]>> scan() {
    List<List<byte[]>> groups = new ArrayList<>();
    try (Client client = newClient()) {
      ScanResult<byte[]> result = null;
      do {
        result =
            client.jedis.scan(
                result == null ? ScanParams.SCAN_POINTER_START_BINARY : result.getCursorAsBytes(),
                new ScanParams().count(PIPELINE_DEPTH));
        groups.add(result.getResult());
      } while (!result.isCompleteIteration());
    }
    return groups;
  }

  @Override
  public void close() {
    server.close();
  }

  /** One connection. Writes are pipelined. */
  static final class Client implements PeerClient {
    private final Jedis jedis;
    private final Pipeline pipeline;
    private final List<Response<?>> unanswered = new ArrayList<>();

    private Client(Jedis jedis) {
      this.jedis = jedis;
      pipeline = jedis.pipelined();
    }

    @Override
    public void addEntries(byte[] feed, List<byte[]> entries) {
      @SuppressWarnings("ArrayAsKeyOfSetOrMap") // the client wants one, and only iterates it
      Map<byte[], Double> members = new LinkedHashMap<>();
      entries.forEach(entry -> members.put(entry, 0.0));
      sent(pipeline.zadd(feed, members));
    }

    @Override
    public void put(byte[] key, byte[] value) {
      sent(pipeline.set(key, value));
    }

    private void sent(Response<?> response) {
      unanswered.add(response);
      if (unanswered.size() == PIPELINE_DEPTH) {
        sync();
      }
    }

    @Override
    public void sync() {
      pipeline.sync();
      unanswered.forEach(response -> Objects.requireNonNull(response.get()));
      unanswered.clear();
    }

    @Override
    public Page newestEntries(byte[] feed) {
      Page page = new Page();
      jedis
          .zrevrange(feed, 0, Page.LIMIT - 1)
          .forEach(entry -> page.add(ByteBuffer.wrap(entry), 0));
      return page;
    }

    @Override
    public List<byte[]> values(List<byte[]> keys) {
      return jedis.mget(keys.toArray(byte[][]::new));
    }

    /** Copies keys to another store, reading them in two round trips. */
    void copy(List<byte[]> keys, PeerClient to) {
      List<byte[]> feeds = keys.stream().filter(Keys::isFeed).toList();
      List<Response<List<byte[]>>> entries =
          feeds.stream().map(feed -> pipeline.zrevrange(feed, 0, -1)).toList();
      pipeline.sync();
      for (int i = 0; i < feeds.size(); i++) {
        to.addEntries(feeds.get(i), entries.get(i).get());
      }
      List<byte[]> others = keys.stream().filter(key -> !Keys.isFeed(key)).toList();
      List<byte[]> values = others.isEmpty() ? List.of() : values(others);
      for (int i = 0; i < others.size(); i++) {
        to.put(others.get(i), values.get(i));
      }
    }

    @Override
    public void close() {
      jedis.close();
    }
  }
}
