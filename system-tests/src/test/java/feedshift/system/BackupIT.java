package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class BackupIT {
  @TempDir Path temp;

  @Test
  void anExportRestoresIntoAnEmptyClusterOfTheUnpackedArchive(Cluster source) throws IOException {
    Town town = new Town();
    source.east().save(town.next(200));
    Path full = temp.resolve("full.ndjson.gz");
    source.command("export", "--output", full).succeeded();
    source.west().save(town.next(200));
    ObjectNode post = Events.review(Events.newId(), "from east");
    ObjectNode rival = post.deepCopy().put("text", "from west").put("restaurant", Events.newId());
    ObjectNode third = post.deepCopy().put("text", "too late");
    source.partition();
    try {
      source.east().save(List.of(post));
      source.west().save(List.of(rival));
    } finally {
      source.heal();
    }
    String counters = "/v1/users/" + post.path("actor") + "/counters";
    eventually(() ->
        assertThat(source.east().read(counters).ok().findPath("reviews").asInt()).isEqualTo(2));
    List<JsonNode> answers = answersAbout(source.east(), post, rival);
    town.awaitIn(source);
    Path second = temp.resolve("second.ndjson");
    source.command("export", "--since", full, "--output", second).succeeded();
    // As if a gateway whose clock was three days fast had saved it.
    ObjectNode early =
        Events.checkin(Events.newId())
            .put("time", Instant.now().plus(Duration.ofDays(3)).toEpochMilli());
    Gateway.settle(() -> source.admin("west").post("/v1/admin/restore", early.toString())).ok();
    String lines = source.command("export", "--since", second).succeeded().out();
    assertThat(Events.json(lines).path("id").asLong()).isEqualTo(Events.id(early));
    Path last = Files.write(temp.resolve("last.ndjson.gz"), Events.gzip(lines));
    String exported = source.command("export").succeeded().out();

    SharedCluster.makeRoom();
    try (Cluster restored = new Cluster(Shell.unpackArchive(temp), temp.resolve("new cluster"))) {
      restored.up().command("import", full, last).failed(1, "a piece is missing", "last.ndjson.gz");
      assertThat(restored.command("export").succeeded().out()).isBlank();
      restored.command("import", full, second).succeeded();
      assertThat(restored.command("import", last, "--since", second).succeeded().out())
          .startsWith("1 saved");
      // Without its stamps, an export is just what release 0.1.0 wrote.
      Path old =
          Files.write(
              temp.resolve("old.ndjson"), exported.lines().map(BackupIT::withoutStamp).toList());
      restored.command("import", old).failed(1, "no checksum covers", "add --partial");
      assertThat(restored.command("import", old, "--partial").succeeded().out())
          .startsWith("0 saved");
      restored.command("export", "--since", last).failed(1, "another cluster");
      for (Gateway gateway : List.of(restored.east(), restored.west())) {
        eventually(() -> assertThat(answersAbout(gateway, post, rival)).isEqualTo(answers));
        assertThat(gateway.save(List.of(post, rival, early)).ok().path("saved").asInt()).isZero();
        Gateway.settle(() -> gateway.write(third)).problem(409);
      }
      restored.east().post("/v1/admin/restore", third.toString()).problem(403);
      Gateway.settle(
              () -> restored.admin("east").post("/v1/admin/restore?rivals=false", third.toString()))
          .problem(409);
      town.awaitIn(restored);
      eventually(() ->
          assertThat(
                  restored
                      .command("export", "--dc", "west")
                      .succeeded()
                      .out()
                      .lines()
                      .map(BackupIT::withoutStamp)
                      .sorted()
                      .toList())
              .isEqualTo(exported.lines().map(BackupIT::withoutStamp).sorted().toList()));
      restored.moveToRowStore();
      town.check(restored.west());
      assertThat(answersAbout(restored.west(), post, rival)).isEqualTo(answers);

      Gateway.settle(() -> restored.admin("east").post("/v1/admin/restore", third.toString())).ok();
      eventually(() ->
          assertThat(restored.west().read(counters).ok().findPath("reviews").asInt()).isEqualTo(3));
    }
  }

  private static String withoutStamp(String line) {
    return line.replaceFirst("[ \t]+}[ \t]*$", " }");
  }

  private static List<JsonNode> answersAbout(Gateway gateway, JsonNode post, JsonNode rival) {
    return Stream.of(
            Events.pathOf(post),
            "/v1/users/" + post.path("actor") + "/posts",
            "/v1/users/" + post.path("actor") + "/counters",
            "/v1/restaurants/" + post.path("restaurant") + "/feed",
            "/v1/restaurants/" + post.path("restaurant") + "/counters",
            "/v1/restaurants/" + rival.path("restaurant") + "/feed",
            "/v1/restaurants/" + rival.path("restaurant") + "/counters")
        .map(path -> gateway.read(path).ok())
        .toList();
  }

  @Test
  void anImportNamesAConflictWithinAFileThatIsNoExport(Cluster cluster) throws IOException {
    ObjectNode post = Events.review(Events.newId(), "one");
    String lines = post.toPrettyString() + "\n" + post.deepCopy().put("text", "another");
    cluster
        .command("import", Files.writeString(temp.resolve("conflict.ndjson"), lines))
        .failed(1, "line " + lines.lines().count() + " was saved before");
  }

  @Test
  void anImportNamesTheLineOfABadEvent(Cluster cluster) throws IOException {
    long user = Events.newId();
    String lines =
        Events.checkin(user) + "\r\n\r\n" + Events.review(user, "too good").put("rating", 6);
    cluster
        .command("import", Files.writeString(temp.resolve("bad.ndjson"), lines))
        .failed(1, "line 3", "rating");
    Shell.feedshift("import", "--check", temp.resolve("bad.ndjson")).failed(1, "line 3", "rating");
  }

  @Test
  void aBackupThatAPipeCutShortIsNotImported(Cluster cluster) throws IOException {
    cluster.east().save(new Town().next(20));
    String firstLines = "\"$0\" export --dir \"$1\" | head -n 10 | gzip";
    Path file = temp.resolve("cut.ndjson.gz");
    Shell.run("bash", "-c", firstLines + " > \"$2\"", Shell.LAUNCHER, cluster.dir(), file)
        .succeeded();
    cluster.command("import", file).failed(1, "is cut short", "Nothing is saved");
    cluster.command("export", "--since", file).failed(1, "is cut short");
    Shell.feedshift("import", "--check", file).failed(1, "is cut short");
    Shell.run(
            "bash",
            "-c",
            firstLines + " | \"$0\" import - --dir \"$1\"",
            Shell.LAUNCHER,
            cluster.dir())
        .failed(1, "standard input is cut short", "Nothing is saved");
    assertThat(cluster.command("import", file, "--partial").succeeded().out())
        .startsWith("0 saved, 10 duplicates");
    cluster.command("import", Files.write(file, Events.gzip(""))).failed(1, "holds no events");
  }

  @Test
  void aBackupWhoseContentHasChangedIsNotImported(Cluster cluster) throws IOException {
    cluster.east().save(new Town().next(20));
    Path file = temp.resolve("backup.ndjson");
    cluster.command("export", "--output", file).succeeded();
    List<String> lines = Files.readAllLines(file);
    Files.writeString(file, "\uFEFF" + String.join("\r\n", lines.reversed()));
    assertThat(Shell.feedshift("import", "--check", file).succeeded().out()).contains("whole");

    byte[] flipped = lines.get(1).getBytes(UTF_8);
    flipped[lines.get(1).indexOf("\",\"actor\"") - 1] ^= 1;
    for (String line : List.of(new String(flipped, UTF_8), lines.get(2))) {
      List<String> damaged = new ArrayList<>(lines);
      damaged.set(1, line);
      Files.write(file, damaged);
      Shell.feedshift("import", "--check", file).failed(1, "does not match");
      cluster.command("import", file).failed(1, "does not match", "Nothing is saved");
    }
  }

  @Test
  void aFailedExportLeavesTheLastBackupAlone(Cluster cluster) throws IOException {
    Path file = Files.writeString(temp.resolve("backup.ndjson"), "yesterday's");
    String wrongToken =
        Files.readString(cluster.dir().resolve("cluster.json"))
            .replace(cluster.adminToken(), "x".repeat(32));
    Path config = Files.writeString(temp.resolve("cluster.json"), wrongToken);
    Shell.feedshift("export", "--config", config, "--output", file).failed(1, "401");
    assertThat(file).hasContent("yesterday's");
    assertThat(temp).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void anImportTakesWhatPostgresAndPandasWrite(Cluster cluster) throws IOException {
    long user = Events.newId();
    // A float cannot hold a new id, and the tutorial uses the small ones on this cluster.
    String array =
        """
        [{"id":1,"actor":%d,"time":"2023-11-14 22:13:20+00","type":"review","restaurant":7000007.0,"rating":5.0,\
        "text":"a\\/b","url":null,"post":{"author" : null, "id" : null},"user":null},\s
         {"id":2,"actor":%<d,"time":1700000000001.000000,"type":"checkin","restaurant":7000007,"rating":null}]
        """
            .formatted(user);
    Path file = temp.resolve("events.json");
    cluster.command("import", Files.writeString(file, array)).succeeded();
    JsonNode page = cluster.east().read("/v1/users/" + user + "/posts?viewer=" + user).ok();
    assertThat(page.findValuesAsString("time")).containsExactly("1700000000001", "1700000000000");
    assertThat(page.findValuesAsString("text")).containsExactly("a/b");
    assertThat(page.findValuesAsString("rating")).containsExactly("5");
    cluster
        .command("import", Files.writeString(file, array.replace(":7000007,", ":1.23456789e+18,")))
        .failed(1, "line 2 (element 2): ", "a float that may have been rounded");
  }
}
