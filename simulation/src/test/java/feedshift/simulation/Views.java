package feedshift.simulation;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Enables the optional views through the admin API, and watches them. */
final class Views {
  /** From here on, an even seed's cluster starts with both views, and an odd one's gains them. */
  static final long FIRST_SEED = 100_000_000_000L;

  private static final String PATH = "/v1/admin/views";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final App app;

  Views(Cluster cluster) {
    this.cluster = cluster;
    app = new App(cluster);
  }

  static boolean areIn(long seed) {
    return Math.abs(seed) >= FIRST_SEED && !Overlap.isOf(seed);
  }

  /** Sends each command once within a few seconds, whatever becomes of it. */
  void enableAtRandomMoments(RandomGenerator random) {
    for (Dc dc : Dc.values()) {
      for (View view : View.values()) {
        cluster.world.after(
            Duration.ofMillis(random.nextInt(4000)),
            () -> cluster.send(app.gateway(dc), enabling(view), _ -> {}));
      }
    }
  }

  /**
   * Enables both views as a leader of release 0.9.3 did. Each is built without a key, serves, and
   * is then rebuilt with one.
   */
  void enableWithoutKeys(Dc dc) {
    tellControl(dc, ClusterVersion.V0_9_3);
    Arrays.stream(View.values()).forEach(view -> enable(dc, view));
    tellControl(dc, ClusterVersion.NEWEST);
  }

  /** The nodes of a cluster whose machines have no files of their own share one layout. */
  void tellControl(Dc dc, ClusterVersion version) {
    cluster.layout.startAt(version);
    Arrays.stream(cluster.nodes(dc, Role.CONTROL))
        .forEach(node -> cluster.files.layoutOf(node).startAt(version));
  }

  void buildAll() {
    enableAll();
    awaitAll();
  }

  void enableAll() {
    for (Dc dc : Dc.values()) {
      Arrays.stream(View.values()).forEach(view -> enable(dc, view));
    }
  }

  void enable(Dc dc, View view) {
    cluster.diary.note(dc + ": enable " + view);
    Http.Reply reply = app.answer(dc, enabling(view));
    if (reply.status() != 202) {
      throw new AssertionError(dc + " refuses to enable " + view + ": " + reply.text());
    }
  }

  void awaitAll() {
    for (Dc dc : Dc.values()) {
      Arrays.stream(View.values()).forEach(view -> await(dc, view, Views::serves));
    }
  }

  /** Whether the view serves, and is not being rebuilt. */
  static boolean serves(JsonNode status) {
    return status.required("state").asString().equals("serving")
        && status.required("detail").asString().isEmpty();
  }

  void await(Dc dc, View view, Predicate<JsonNode> test) {
    cluster.await(
        () -> test.test(status(dc, view)), PATIENCE, () -> dc + " is stuck at " + status(dc, view));
  }

  JsonNode status(Dc dc, View view) {
    Http.Call call = new Http.Call("GET", PATH, "admin", null, new byte[0]);
    return app.answer(dc, call).json().required("views").required(view.ordinal());
  }

  static Http.Call enabling(Object view) {
    return new Http.Call("POST", PATH + "/" + view + "/enable", "admin", null, new byte[0]);
  }
}
