package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** A cluster without other traffic, in which each of some users has one marked post. */
record ErasureRun(SimWorld world, Cluster cluster, App app, Operator operator) {
  static final int POSTS = 40;
  static final Shape FOUR_ROW_NODES =
      new Shape(
          2,
          4,
          3,
          4,
          1,
          false,
          2,
          64 << 20,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(40));

  static ErasureRun start() {
    return start(config -> config);
  }

  static ErasureRun start(UnaryOperator<ClusterConfig> edit) {
    SimWorld world = new SimWorld(1);
    Cluster cluster =
        new Cluster(world, FOUR_ROW_NODES, edit.apply(FOUR_ROW_NODES.config()), new Diary(world));
    return new ErasureRun(world, cluster, new App(cluster), new Operator(cluster));
  }

  /** On the data folders of a stopped cluster. */
  static ErasureRun startOn(StoredCluster stored) {
    SimWorld world = new SimWorld(1);
    Cluster cluster =
        new Cluster(
            world, FOUR_ROW_NODES, FOUR_ROW_NODES.config(), new Diary(world), stored::copyTo);
    return new ErasureRun(world, cluster, new App(cluster), new Operator(cluster));
  }

  void post(Dc dc) {
    app.save(dc, App.each(0, POSTS, n -> app.review(CROWD + n, 1, Purges.text((int) n))));
  }

  /** A purge with nothing to erase makes the row nodes write their files. */
  void postIntoRowFiles() {
    post(EAST);
    operator.reach("start", "moved");
    Purges.purge(cluster, app, EAST);
  }

  void delete(Dc dc) {
    app.save(dc, App.each(0, POSTS, n -> app.delete(CROWD + n, 2, 1)));
  }

  void purgeAndSearch(Dc dc) {
    Purges.purge(cluster, app, dc);
    assertNoText(dc);
  }

  void assertNoText(Dc dc) {
    assertThat(Purges.search(cluster, dc)).isEmpty();
    assertThat(admin(dc, "export").text()).contains("erased").doesNotContain("secret");
  }

  Http.Reply admin(Dc dc, String path) {
    return app.answer(dc, new Http.Call("GET", "/v1/admin/" + path, "admin", null, new byte[0]));
  }

  void abandonTheWest() {
    cluster.kill(cluster.nodes(WEST));
    seconds(12);
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    seconds(2);
  }

  void showRest() {
    cluster.askControl(EAST, DcApi.SHOW_REST);
    seconds(2);
  }

  void refillTheWest() {
    cluster.start(cluster.nodes(WEST));
    cluster.refill(WEST);
    cluster.awaitReady(Duration.ofSeconds(90));
  }

  /** Takes ranks among the east's log nodes, of which the last three are spares. */
  Reseating planSeats(int... ranks) {
    Reseating seats = new Reseating(cluster);
    seats.useOnly(
        EAST, Arrays.stream(ranks).map(rank -> cluster.nodes(EAST, Role.LOG)[rank]).toArray());
    return seats;
  }

  void postIntoTheArchive() {
    for (int n = 0; n < POSTS; n++) {
      app.save(EAST, app.review(CROWD + n, 1, Purges.text(n).repeat(100)));
    }
    seconds(3);
    assertThat(Purges.search(cluster, EAST).get(0)).anyMatch(file -> file.contains(".log."));
  }

  List<String> filesWith(String text) {
    return Arrays.stream(cluster.all())
        .boxed()
        .flatMap(node ->
            world.disk(node).files().stream()
                .filter(file -> FileTexts.of(file, world.disk(node).content(file)).contains(text))
                .map(file -> cluster.name(node) + "/" + file))
        .toList();
  }

  long waiting(long user) {
    return admin(EAST, "erasures/" + user).json().required("waiting").asLong();
  }

  void seconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  /** Pushes all earlier events out of the local segments. */
  void fillTheLog() {
    for (int n = 0; n < POSTS; n++) {
      app.save(EAST, app.review(CROWD + n, 1000, "filler ".repeat(400)));
      // Otherwise the mirror makes a few large entries of them, which all stay local.
      world.runFor(Duration.ofMillis(80));
    }
    seconds(3);
  }

  List<SimDisk.Snapshot> snapshots() {
    return Arrays.stream(cluster.all()).mapToObj(node -> world.disk(node).snapshot()).toList();
  }

  void restartOn(List<SimDisk.Snapshot> disks) {
    cluster.kill(cluster.all());
    Arrays.stream(cluster.all()).forEach(node -> world.disk(node).restore(disks.get(node)));
    cluster.start(cluster.all());
    cluster.awaitReady(Duration.ofSeconds(30));
  }

  static ClusterConfig withSpares(ClusterConfig config) {
    return Reseating.withSpares(config, FOUR_ROW_NODES, 3);
  }

  static ClusterConfig withArchive(ClusterConfig config) {
    ArchiveConfig archive = ArchiveConfig.inFolder(0, "/archive");
    return config.withLog(100L, new ArchiveConfig.PerDc(archive, archive));
  }
}
