package feedshift.harness;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Takes one cluster through everything that an operator does, and times the calls on each store.
 */
final class TimedOperations {
  private final LocalCluster local;
  private final Rig rig;
  private final Extremes data;
  private final Timings timings;
  private final TimedCalls calls;
  private final Admin admin;
  private final Mover mover;

  TimedOperations(LocalCluster local, Rig rig, Extremes data, Timings timings) {
    this.local = local;
    this.rig = rig;
    this.data = data;
    this.timings = timings;
    calls = new TimedCalls(rig, data, timings);
    admin = new Admin(rig);
    mover = new Mover(admin, rig.progress(), shards -> rig.progress().tick(() -> shards));
  }

  void run() {
    timings.once(
        "load the posts",
        () -> {
          calls.load();
          admin.awaitVisible(calls.savedEvents());
        });
    timings.once(
        "load the recluse's mutes and blocks",
        () -> {
          calls.loadRestrictions();
          admin.awaitVisible(calls.savedEvents());
        });
    timings.once(
        "load the discussed post's comments",
        () -> {
          calls.loadComments();
          admin.awaitVisible(calls.savedEvents());
        });
    calls.walkLargeFeed();
    calls.timeStream();
    calls.timeWritesAndStatus();
    admin.awaitVisible(calls.savedEvents());
    calls.timeReads("list store: ");
    time("move", () -> mover.move(true));
    calls.timeReads("row store: ");
    time("verify", mover::verify);
    time("roll back", mover::rollBack);
    mover.move(true);
    mover.freeLists();
    time("rebuild the list store and roll back", mover::rollBack);
    timings.once("export", this::export);
    mover.move(true);
    local.run("down", List.of());
    timings.once("restart the cluster", () -> local.up(List.of()));
    try (Rig restarted = new Rig(ClusterFile.read(local.clusterFile()), rig.progress())) {
      new TimedOperations(local, restarted, data, timings).runWithViews(calls.savedEvents());
    }
  }

  /** The views come last, so that all other times are those of a cluster without them. */
  private void runWithViews(long earlierEvents) {
    calls.checkPages();
    time("build both optional views", admin::enableViews);
    calls.timeViews("row store: ");
    mover.rollBack();
    calls.timeViews("list store: ");
    // Totals cost more once any account is closed, so the closes come after all else.
    TimedCloses closes =
        new TimedCloses(
            calls, data, timings, () -> admin.awaitVisible(earlierEvents + calls.savedEvents()));
    closes.time("list store: ");
    mover.move(true);
    closes.time("row store: ");
  }

  private void time(String name, Runnable operation) {
    timings.once(name, operation);
    calls.checkPages();
  }

  private void export() {
    try {
      URI gateway = rig.cluster().gateways(0).getFirst();
      Request export =
          Request.get("/v1/admin/export", rig.cluster().adminToken(), Duration.ofMinutes(1));
      URLConnection connection =
          gateway
              .resolve(export.target(gateway, Share.DC_NAMES.getFirst()))
              .toURL()
              .openConnection();
      connection.setRequestProperty("Authorization", "Bearer " + export.token());
      connection.setReadTimeout((int) export.timeout().toMillis());
      BitSet tiedIds = new BitSet();
      long events = 0;
      try (var lines =
          new BufferedReader(
              new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8))) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          JsonNode event = Json.MAPPER.readTree(line);
          events++;
          if (event.path("actor").asLong(-1) == Extremes.TIED) {
            tiedIds.set(event.path("id").asInt(0));
          }
        }
      }
      Extremes.expect(events, calls.savedEvents(), "exported events");
      Extremes.expect(tiedIds.cardinality(), data.posts(), "exported posts of the tied author");
    } catch (IOException e) {
      throw new RunFailed("the export broke off", e);
    }
  }
}
