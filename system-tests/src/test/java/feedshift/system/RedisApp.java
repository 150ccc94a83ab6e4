package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** An app that keeps its data in a real Redis. It has few rows, so that its writes often meet. */
final class RedisApp implements AutoCloseable {
  private static final int USERS = 16;
  private static final int OLD_POSTS = 120;
  private static final int FANS = 50;
  private static final String HOST = "127.0.0.1";

  record Post(long author, long id) {
    String key(String kind) {
      return kind + ":" + author + ":" + id;
    }

    String path() {
      return "/v1/users/" + author + "/posts/" + id;
    }
  }

  final List<Long> users = Stream.generate(Events::newId).limit(USERS).toList();
  final List<Post> posts = new CopyOnWriteArrayList<>();

  private final List<Long> fans = Stream.generate(Events::newId).limit(FANS).toList();
  private final long restaurant = Events.newId();
  private final String script = Files.readString(Shell.ROOT.resolve("docs/redis/change.lua"));
  private final int port;
  private Process server;

  /** Starts Redis with the app's history in it. */
  RedisApp(Path folder) throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    server = startServer(folder, port);
    Random random = new Random(1);
    try (Jedis redis = connect()) {
      while (posts.size() < OLD_POSTS) {
        create(redis, random);
      }
      for (int i = 0; i < OLD_POSTS * FANS; i++) {
        change(redis, pick(posts, random).key("likes"), "add", "" + pick(fans, random));
      }
      for (int i = 0; i < USERS * USERS; i++) {
        follow(redis, random, "add");
      }
    }
  }

  private static Process startServer(Path folder, int port) throws IOException {
    String program = Shell.onPath("redis-server").toString();
    Process server =
        new ProcessBuilder(program, "--bind", HOST, "--port", "" + port, "--save", "")
            .directory(folder.toFile())
            .redirectOutput(folder.resolve("redis.log").toFile())
            .start();
    eventually(() -> assertThat(folder.resolve("redis.log")).content().contains("Ready to accept"));
    return server;
  }

  /** Puts a new process with the same data at the same address. */
  void restart(Path folder) throws IOException {
    try (Jedis redis = connect()) {
      redis.save();
    }
    close();
    server = startServer(folder, port);
  }

  Jedis connect() {
    return new Jedis(HOST, port);
  }

  String url() {
    return "redis://" + HOST + ":" + port;
  }

  /** One user's action, which may change nothing, as a double tap does. */
  void act(Jedis redis, Random random) {
    String verb = random.nextBoolean() ? "add" : "remove";
    Post post = pick(posts, random);
    int kind = random.nextInt(100);
    if (kind < 80) {
      change(redis, post.key("likes"), verb, "" + pick(fans, random));
    } else if (kind < 92) {
      follow(redis, random, verb);
    } else if (kind < 97) {
      change(redis, post.key("post"), "edit", text(random));
    } else if (kind < 99) {
      create(redis, random);
    } else if (redis.exists("feedshift:stage")) {
      // A post that went before the move leaves no trace, so it would not be counted.
      change(redis, post.key("post"), "delete");
    }
  }

  private void create(Jedis redis, Random random) {
    Post post = new Post(pick(users, random), Events.newId());
    String fields =
        "create type review time %d restaurant %d rating 4 text".formatted(Events.TIME, restaurant);
    List<String> words = new ArrayList<>(List.of(fields.split(" ")));
    words.add(text(random));
    change(redis, post.key("post"), words.toArray(String[]::new));
    posts.add(post);
  }

  private void follow(Jedis redis, Random random, String verb) {
    long user = pick(users, random);
    long other = pick(users, random);
    if (user != other) {
      change(redis, "following:" + user, verb, "" + other);
    }
  }

  private void change(Jedis redis, String key, String... words) {
    redis.eval(script, List.of(key), List.of(words));
  }

  private static String text(Random random) {
    return "Crêpes, \"good\"\nand cheap 🥞 \\ " + random.nextInt();
  }

  private static <T> T pick(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }

  /** Every way in which a data center's answers differ from Redis. */
  List<String> differences(Gateway gateway) {
    List<String> found = new ArrayList<>();
    try (Jedis redis = connect()) {
      for (Post post : posts) {
        JsonNode counters = gateway.read(post.path() + "/counters").ok();
        compare(found, post.key("likes"), net(counters, "likes"), redis.scard(post.key("likes")));
        Map<String, String> row = redis.hgetAll(post.key("post"));
        Answer answer = gateway.read(post.path());
        compare(found, post.key("post"), answer.status(), row.isEmpty() ? 410 : 200);
        compare(
            found,
            post.key("text"),
            answer.json().path("text").asString(""),
            row.getOrDefault("text", ""));
      }
      for (long user : users) {
        Set<String> following = redis.smembers("following:" + user);
        JsonNode counters = gateway.read("/v1/users/" + user + "/counters").ok();
        compare(found, "follows:" + user, net(counters, "follows"), (long) following.size());
        compare(
            found,
            "reviews:" + user,
            counters.path("reviews").asLong(),
            posts.stream().filter(post -> post.author() == user).count());
        for (long other : users) {
          if (other != user) {
            JsonNode pair = gateway.read("/v1/users/" + user + "/follows/" + other).ok();
            compare(
                found,
                "following:" + user + ":" + other,
                pair.path("follows").asBoolean(),
                following.contains("" + other));
          }
        }
      }
    }
    return found;
  }

  private static long net(JsonNode counters, String name) {
    return counters.path(name).asLong() - counters.path("un" + name).asLong();
  }

  private static <T> void compare(List<String> found, String what, T got, T wanted) {
    if (!got.equals(wanted)) {
      found.add("%s is %s, and in Redis %s".formatted(what, got, wanted));
    }
  }

  @Override
  public void close() {
    server.destroy();
    server.onExit().join();
  }
}
