package feedshift.simulation;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Moves a cluster of 968 one-core nodes under traffic, and counts its messages: {@code Thousand
 * [CUT_MS [PERCENT_OF_TRAFFIC]]}. Nodes here take no time to work, so it predicts no latency.
 */
final class Thousand {
  private static final int ROW_COPIES = 30;
  private static final int GATEWAYS = 37;
  private static final int USERS = 600;
  private static final int FOLLOWS = 20;
  private static final int WRITES_PER_SECOND = 5800;
  private static final int PAGES_PER_SECOND = 1000;
  private static final int COUNTERS_PER_SECOND = 500;
  private static final Duration PHASE = Duration.ofSeconds(2);

  private final SimWorld world = new SimWorld(1);
  private final SplittableRandom random = world.random().split();
  private final Map<Integer, Integer> statuses = new TreeMap<>();
  private final Cluster cluster;
  private final App app;
  private long nextId = 2;

  private Thousand(int cutMs) {
    Shape shape =
        new Shape(
            24,
            24,
            72,
            360,
            12,
            false,
            1,
            16 << 20,
            cutMs,
            Duration.ofMillis(60),
            Duration.ofMillis(5),
            Duration.ofMillis(40));
    List<ClusterConfig.Node> nodes = new ArrayList<>(shape.config().nodes());
    for (Dc dc : Dc.values()) {
      for (int i = 2; i < GATEWAYS; i++) {
        nodes.add(shape.node(dc, i, Role.GATEWAY));
      }
    }
    ClusterConfig config =
        new ClusterConfig(
            ClusterConfig.FORMAT,
            "app",
            "admin",
            "secret",
            shape.partitions(),
            shape.shards(),
            ROW_COPIES,
            cutMs,
            0,
            0,
            nodes);
    cluster = new Cluster(world, shape, config, new Diary(world));
    app = new App(cluster);
  }

  public static void main(String[] args) {
    new Thousand(args.length > 0 ? Integer.parseInt(args[0]) : 400)
        .run(args.length > 1 ? Integer.parseInt(args[1]) : 100);
  }

  private void run(int percent) {
    save(Dc.EAST, App.each(1, USERS, user -> app.review(user, 1, "good")));
    save(
        Dc.WEST,
        App.each(
            0,
            USERS * FOLLOWS,
            n ->
                app.follow(
                    1 + n / FOLLOWS, nextId++, 1 + (n / FOLLOWS + 1 + n % FOLLOWS) % USERS)));
    world.runFor(PHASE);
    count("idle", () -> world.runFor(PHASE));
    for (Dc dc : Dc.values()) {
      repeat(
          dc,
          WRITES_PER_SECOND * percent / 100.0,
          () -> App.write(List.of(app.like(user(), nextId++, user(), 1))));
      repeat(
          dc, PAGES_PER_SECOND * percent / 100.0, () -> App.read("/v1/users/" + user() + "/feed"));
      repeat(
          dc,
          COUNTERS_PER_SECOND * percent / 100.0,
          () -> App.read("/v1/users/" + user() + "/counters"));
    }
    world.runFor(Duration.ofMillis(500));
    count("baseline", () -> world.runFor(PHASE));
    Operator operator = new Operator(cluster);
    count("move", () -> operator.reach("start", "moved"));
    count("after", () -> world.runFor(PHASE));
    count("verify", () -> Arrays.stream(Dc.values()).forEach(operator::verify));
  }

  private void save(Dc dc, List<String> events) {
    for (int from = 0; from < events.size(); from += App.BATCH) {
      Http.Reply reply =
          app.answer(
              dc, App.write(events.subList(from, Math.min(events.size(), from + App.BATCH))));
      if (reply.status() != 200) {
        throw new AssertionError(reply.text());
      }
    }
  }

  private void count(String phase, Runnable work) {
    Census census = new Census(cluster);
    world.setTap(census);
    statuses.clear();
    work.run();
    census.print(phase);
    System.out.println("  answers by status: " + statuses);
  }

  private void repeat(Dc dc, double perSecond, Supplier<Http.Call> calls) {
    int[] gateways = cluster.nodes(dc, Role.GATEWAY);
    cluster.send(
        gateways[random.nextInt(gateways.length)],
        calls.get(),
        reply -> statuses.merge(reply.status(), 1, Integer::sum));
    world.after(
        Duration.ofNanos((long) (random.nextExponential() * 1e9 / perSecond)),
        () -> repeat(dc, perSecond, calls));
  }

  private long user() {
    return 1L + random.nextInt(USERS);
  }
}
