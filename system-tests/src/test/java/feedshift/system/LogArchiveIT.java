package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The east archives its log in a bucket of a real S3 server, and the west in a folder. */
@Order(SharedCluster.LAST)
class LogArchiveIT {
  private static final int LOCAL_MB = 16;
  private static final String SECRET = "a text that is to be erased";
  private static final String FIRST_SEGMENT = "/raft/00000000000000000001.log";

  @TempDir Path temp;

  private final List<ObjectNode> edits = new ArrayList<>();

  @Test
  void aClusterWorksWithMostOfItsLogInAnArchiveThatFails() throws IOException {
    SharedCluster.makeRoom();
    Path mount = Files.createDirectory(temp.resolve("mount"));
    try (S3Server s3 = new S3Server(temp.resolve("s3"));
        Cluster cluster = new Cluster(Shell.LAUNCHER, temp.resolve("cluster")).up()) {
      Town town = new Town();
      town.writeAndCheck(cluster.east());
      cluster.down();
      ObjectNode file = (ObjectNode) cluster.file();
      ObjectNode archive = file.putObject("archive");
      archive.putObject("west").put("local_mb", LOCAL_MB).put("folder", mount.toString());
      archive
          .putObject("east")
          .put("local_mb", LOCAL_MB)
          .put("endpoint", s3.endpoint())
          .put("region", S3Server.REGION)
          .put("bucket", S3Server.BUCKET)
          .put("access_key", S3Server.ACCESS_KEY)
          .put("secret_key", S3Server.SECRET_KEY);
      Files.writeString(cluster.dir().resolve("cluster.json"), file.toString());
      cluster.up();
      assertThat(cluster.command("purge", "--wait", "--patience", 6).err())
          .contains("the purge is not done", "feedshift archive claim --dc east");
      for (String dc : Cluster.DCS) {
        assertThat(cluster.command("archive", "claim", "--dc", dc).succeeded().out())
            .isEqualTo("This cluster now owns the archive of the " + dc + ".\n");
      }
      ObjectNode early = saveSecret(cluster);
      ObjectNode versioned = Events.review(Events.newId(), "a text that a bucket keeps");
      cluster.east().save(List.of(versioned)).ok();
      write(cluster, 24);
      awaitSmallDisks(cluster);

      s3.setFrozen(true);
      Files.move(mount, temp.resolve("unmounted"));
      write(cluster, 24);
      town.writeAndCheck(cluster.west());
      town.awaitIn(cluster);
      // Half of the edits come by the mirror, which has three seconds and needs no archive.
      await()
          .atMost(Duration.ofSeconds(3))
          .untilAsserted(() ->
              assertThat(logNodes(cluster)).allMatch(node -> logBytes(node) > LOCAL_MB << 20));
      assertThat(mount).doesNotExist();
      s3.setFrozen(false);
      Files.move(temp.resolve("unmounted"), mount);
      awaitSmallDisks(cluster);

      JsonNode emptied = logNodes(cluster).getFirst();
      String name = emptied.path("name").asString();
      cluster.kill(name);
      Shell.run("rm", "-r", emptied.path("data_dir").asString()).succeeded();
      cluster.start(name);

      // Without its index, a node reads its log from the start, and so meets the lost object.
      JsonNode damaged = logNodes(cluster).get(1);
      String other = damaged.path("name").asString();
      String first = other + "/log-0/raft/00000000000000000001.log";
      String lost = s3.keys().stream().filter(key -> key.contains(first)).findFirst().orElseThrow();
      s3.delete(lost);
      cluster.kill(other);
      Shell.run("rm", "-r", damaged.path("data_dir").asString() + "/log-0/identities").succeeded();
      cluster.start(other);
      eventually(() -> assertThat(s3.keys()).contains(lost));

      cluster.moveToRowStore();
      cluster.ask("finish", "{}");
      cluster.awaitAll("finished");
      cluster.rollBack();
      town.awaitIn(cluster);
      for (String dc : Cluster.DCS) {
        assertThat(cluster.command("export", "--dc", dc).succeeded().out().lines())
            .filteredOn(line -> line.contains("long edit"))
            .hasSize(edits.size());
      }
      assertThat(cluster.west().save(edits.subList(0, 50)).ok().path("saved").asInt()).isZero();
      awaitSmallDisks(cluster);

      checkPurge(cluster, s3, List.of(early, saveSecret(cluster)));
      s3.keepVersions();
      cluster
          .east()
          .save(List.of(Events.about(versioned, "delete", versioned.path("actor").asLong())))
          .ok();
      assertThat(cluster.command("purge", "--wait", "--patience", 2).err())
          .contains("the purge is not done", "old versions");
    }
  }

  private static ObjectNode saveSecret(Cluster cluster) {
    long author = Events.newId();
    ObjectNode post = Events.review(author, SECRET);
    cluster.east().save(List.of(post, Events.about(post, "edit", author).put("text", SECRET))).ok();
    return post;
  }

  private void checkPurge(Cluster cluster, S3Server s3, List<ObjectNode> posts) {
    cluster.moveToRowStore();
    Path export = temp.resolve("export.ndjson");
    Supplier<String> holders =
        () ->
            Shell.run("grep", "-rls", SECRET, cluster.dir(), temp.resolve("mount"), export).out()
                + packedSecrets(cluster)
                + s3.keys().stream()
                    .filter(key -> key.contains(FIRST_SEGMENT) && s3.holds(key, SECRET))
                    .collect(Collectors.joining("\n"));
    cluster
        .west()
        .save(
            posts.stream()
                .map(post -> Events.about(post, "delete", post.path("actor").asLong()))
                .toList())
        .ok();
    assertThat(holders.get()).contains("/mount/", ".rows").containsPattern("(?m)^cluster-.*/east-");

    cluster.command("purge", "--wait").succeeded();

    cluster.command("export", "--output", export).succeeded();
    assertThat(holders.get()).isEmpty();
    assertThat(cluster.command("import", export).succeeded().out()).startsWith("0 saved");
  }

  /** Row files pack their texts, so {@code grep} alone could miss them there. */
  private static String packedSecrets(Cluster cluster) {
    String search =
        "find \"$1\" -name '*.rows' -exec \"$0\" unpack {} + | grep -aoF --label=.rows -H \"$2\"";
    return Shell.run("bash", "-c", search, Shell.LAUNCHER, cluster.dir(), SECRET).out();
  }

  /** Edits of posts that never come fill the log, and cost the stores little. */
  private void write(Cluster cluster, int megabytes) {
    List<ObjectNode> posts =
        Stream.generate(() -> Events.checkin(Events.newId())).limit(32).toList();
    for (int i = 0; i < megabytes; i++) {
      List<ObjectNode> batch =
          IntStream.range(0, 64)
              .mapToObj(n -> posts.get(n % posts.size()))
              .map(post ->
                  Events.about(post, "edit", post.path("actor").asLong())
                      .put("text", "long edit ".repeat(1640)))
              .toList();
      (i % 2 == 0 ? cluster.east() : cluster.west()).save(batch).ok();
      edits.addAll(batch);
    }
  }

  private static List<JsonNode> logNodes(Cluster cluster) {
    return cluster
        .file()
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("roles").toString().contains("\"log\""))
        .toList();
  }

  private static void awaitSmallDisks(Cluster cluster) {
    eventually(
        () -> assertThat(logNodes(cluster)).allMatch(node -> logBytes(node) < LOCAL_MB << 20));
  }

  private static long logBytes(JsonNode node) {
    File data = new File(node.path("data_dir").asString());
    return Stream.of(data.listFiles((_, name) -> name.startsWith("log-")))
        .mapToLong(LogArchiveIT::size)
        .sum();
  }

  private static long size(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(LogArchiveIT::size).sum();
  }
}
