package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@ExtendWith(SharedCluster.class)
class BackupIT {
  @TempDir Path temp;

  @Test
  void anExportRestoresIntoAnEmptyClusterOfTheUnpackedArchive(Cluster source) throws IOException {
    Town town = new Town();
    source.east().save(town.next(200));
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
    String exported = source.command("export").succeeded().out();
    Path backup = Files.write(temp.resolve("backup.ndjson.gz"), Events.gzip(exported));

    SharedCluster.makeRoom();
    try (Cluster restored = new Cluster(Shell.unpackArchive(temp), temp.resolve("new cluster"))) {
      restored.up().command("import", backup).succeeded();
      assertThat(restored.command("import", backup).succeeded().out()).contains("0 saved");
      for (Gateway gateway : List.of(restored.east(), restored.west())) {
        eventually(() -> assertThat(answersAbout(gateway, post, rival)).isEqualTo(answers));
        assertThat(gateway.save(List.of(post, rival)).ok().path("saved").asInt()).isZero();
        Gateway.settle(() -> gateway.write(third)).problem(409);
      }
      restored.east().post("/v1/admin/restore", third.toString()).problem(403);
      Gateway.settle(() -> restored.admin("east").post("/v1/admin/restore", third.toString()))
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
    }
  }

  private static String withoutStamp(String line) {
    return line.replaceFirst("[ \t]+}$", "}");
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
  }

  @Test
  void anImportExplainsFilesThatAreNotNdjson(Cluster cluster) throws IOException {
    ObjectNode event = Events.checkin(Events.newId());
    Path file = temp.resolve("events");
    cluster
        .command("import", Files.writeString(file, "\n" + event + event))
        .failed(1, "line 2: must start on a line of its own");
    cluster
        .command("import", Files.writeString(file, "[" + event + "]"))
        .failed(1, "line 1: is an array", "jq -c");
    assertThat(cluster.command("import", Files.writeString(file, "")).succeeded().err())
        .contains("holds no events");
  }
}
