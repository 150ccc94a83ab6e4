package feedshift.peers;

import java.util.List;
import java.util.function.Supplier;

/** The usual way: Redis holds the history, a copier moves it to Cassandra, and both go on live. */
final class PeerRun {
  private static final int WRITERS = 8;

  /** One read of Redis would serve this many replicas, as one read of Feedshift's log does. */
  private static final int REPLICAS = 3;

  /** About 10 ms of posts at full scale. */
  static final int POSTS_PER_BATCH = 150;

  private final Dataset data;
  private final Figures figures;
  private final PageLoad pages;
  private final int firstLive;
  private final Redis redis;
  private final CassandraServer server;
  private final Cassandra cassandra;

  PeerRun(
      Dataset data,
      PageLoad pages,
      int firstLive,
      Redis redis,
      CassandraServer server,
      Cassandra cassandra) {
    this.data = data;
    this.pages = pages;
    this.firstLive = firstLive;
    this.redis = redis;
    this.server = server;
    this.cassandra = cassandra;
    figures = pages.figures();
  }

  void run() {
    long entries = loadRedis();
    copy(entries);
    List<Batch> live = Batch.split(data, firstLive, data.posts.length, POSTS_PER_BATCH);
    fanOut("redis", live, redis.process(), redis::newClient, () -> {});
    fanOut("cassandra", live, server.process(), cassandra::newClient, server::settle);
    pages.measure("redis", List.of(redis.process()), redis::newClient);
    server.compactFully();
    pages.measure("cassandra", List.of(server.process()), cassandra::newClient);
    pages.measure(
        "cassandra_posts_only",
        List.of(server.process()),
        () -> new PostsOnly(cassandra.newClient()));
  }

  private long loadRedis() {
    Batch history = Batch.split(data, 0, firstLive, firstLive).getFirst();
    Tasks.run(
        WRITERS,
        WRITERS,
        part -> {
          try (PeerClient client = redis.newClient()) {
            client.write(data, history, part, WRITERS);
          }
        });
    return history.entries();
  }

  private void copy(long entries) {
    System.gc(); // the load's garbage is not the copier's
    Cpu source = Cpu.of(redis.process());
    Cpu copier = Cpu.ofThisProcess();
    Cpu target = Cpu.of(server.process());
    List<List<byte[]>> keys = redis.scan();
    Tasks.run(
        WRITERS,
        WRITERS,
        part -> {
          try (Redis.Client from = redis.newClient();
              PeerClient to = cassandra.newClient()) {
            for (int group = part; group < keys.size(); group += WRITERS) {
              from.copy(keys.get(group), to);
            }
            to.sync();
          }
        });
    server.settle();
    figures.add("copy_redis_cpu_s", source.seconds());
    figures.add("copy_copier_cpu_s", copier.seconds());
    figures.add("copy_cassandra_cpu_s", target.seconds());
    figures.add(
        "cassandra_backfill_per_cpu_s",
        entries / ((source.seconds() + copier.seconds()) / REPLICAS + target.seconds()));
  }

  private void fanOut(
      String side,
      List<Batch> live,
      ProcessHandle process,
      Supplier<PeerClient> newClient,
      Runnable settle) {
    Cpu cpu = Cpu.of(process);
    Tasks.run(
        WRITERS,
        WRITERS,
        part -> {
          try (PeerClient client = newClient.get()) {
            for (int batch = part; batch < live.size(); batch += WRITERS) {
              client.write(data, live.get(batch), 0, 1);
            }
          }
        });
    settle.run();
    figures.add(side + "_fanout_per_cpu_s", Batch.entries(live) / cpu.seconds());
  }

  /** What a page would cost if the authors' and restaurants' counters came for nothing. */
  private record PostsOnly(PeerClient client) implements PageReader {
    @Override
    public Page firstPage(long user) {
      return client.firstPage(user, false);
    }

    @Override
    public boolean isRight(long user, Page expected) {
      return firstPage(user).hasPostsOf(expected);
    }
  }
}
