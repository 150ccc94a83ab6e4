package feedshift.system;

import static feedshift.system.Events.checkin;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Order(SharedCluster.LAST)
class RefillIT {
  @Test
  void aWipedDataCenterIsRefusedAsNewAndThenRefilled(@TempDir Path dir) throws IOException {
    try (Cluster cluster = new Cluster(Shell.LAUNCHER, dir).up()) {
      Town town = new Town();
      town.writeAndCheck(cluster.west());
      town.awaitIn(cluster);
      cluster.command("refill", "--dc", "west").failed(1, "is serving");

      cluster.partition();
      ObjectNode lost = checkin(newId());
      String session = cluster.west().save(List.of(lost)).session();
      for (JsonNode node : cluster.file().path("nodes")) {
        if (node.path("dc").asString().equals("west")) {
          cluster.kill(node.path("name").asString());
          wipeAndMarkAsNew(Path.of(node.path("data_dir").asString()));
        }
      }
      cluster.heal();
      cluster
          .command("local", "up")
          .failed(1, "--new-cluster is refused", "feedshift refill --dc west");
      town.writeAndCheck(cluster.east());

      assertThat(cluster.command("refill", "--dc", "west").succeeded().out())
          .contains("serves again", "is gone");
      town.check(cluster.west());
      for (Gateway gateway : List.of(cluster.east(), cluster.west())) {
        Answer told = gateway.withSession(session).read(pathOf(lost));
        assertThat(told.problem(409).path("field").asString()).isEqualTo("Feedshift-Session");
        gateway.withSession(told.session()).read(pathOf(lost)).is(404);
      }
      assertThat(cluster.west().save(List.of(lost)).ok().path("saved").asInt()).isOne();
      eventually(() -> cluster.east().get(pathOf(lost)).is(200));
    }
  }

  @Test
  void aDataCenterOnOldDisksWaitsAndLosesNothingOnceVouchedFor(
      @TempDir Path dir, @TempDir Path old) {
    try (Cluster cluster = new Cluster(Shell.LAUNCHER, dir).up()) {
      List<JsonNode> west =
          cluster
              .file()
              .path("nodes")
              .valueStream()
              .filter(node -> node.path("dc").asString().equals("west"))
              .toList();
      for (JsonNode node : west) {
        cluster.kill(node.path("name").asString());
        Shell.run(
                "cp",
                "-r",
                node.path("data_dir").asString(),
                old.resolve(node.path("name").asString()))
            .succeeded();
      }
      cluster.command("local", "up").succeeded();
      ObjectNode mirrored = checkin(newId());
      cluster.west().save(List.of(mirrored)).ok();
      eventually(() -> cluster.east().get(pathOf(mirrored)).is(200));

      cluster.partition();
      for (JsonNode node : west) {
        String folder = node.path("data_dir").asString();
        cluster.kill(node.path("name").asString());
        Shell.run("rm", "-r", folder).succeeded();
        Shell.run("mv", old.resolve(node.path("name").asString()), folder).succeeded();
      }
      cluster.command("local", "up").failed(1, "feedshift vouch --dc west");
      cluster.command("vouch", "--dc", "west").succeeded();
      cluster.command("local", "up").succeeded();
      ObjectNode onlyInTheWest = checkin(newId());
      cluster.west().save(List.of(onlyInTheWest)).ok();

      cluster.heal();
      cluster.command("refill", "--dc", "west").succeeded();
      for (ObjectNode event : List.of(mirrored, onlyInTheWest)) {
        cluster.west().get(pathOf(event)).is(200);
        eventually(() -> cluster.east().get(pathOf(event)).is(200));
      }
    }
  }

  @Test
  void aLogThatCannotBeTakenIsNamedAndWaitsForTheOperator(@TempDir Path dir) throws IOException {
    try (Cluster cluster = new Cluster(Shell.LAUNCHER, dir).up()) {
      cluster.partition();
      ObjectNode onlyInTheWest = checkin(newId());
      cluster.west().save(List.of(onlyInTheWest)).ok();
      List<JsonNode> logNodes =
          cluster
              .file()
              .path("nodes")
              .valueStream()
              .filter(node -> node.path("dc").asString().equals("west"))
              .filter(node -> node.path("roles").toString().contains("log"))
              .toList();
      logNodes.forEach(node -> cluster.kill(node.path("name").asString()));
      for (JsonNode node : logNodes) {
        try (var files = Files.walk(Path.of(node.path("data_dir").asString()))) {
          for (Path ballot : files.filter(file -> file.endsWith("raft/ballot")).toList()) {
            byte[] bytes = Files.readAllBytes(ballot);
            bytes[10] ^= 1;
            Files.write(ballot, bytes);
          }
        }
        Path folder = Path.of(node.path("data_dir").asString());
        Shell.run("rm", "-rf", folder.resolve("control"), folder.resolve("new-cluster"))
            .succeeded();
      }
      cluster.heal();

      cluster
          .command("refill", "--dc", "west")
          .failed(1, "before-refill-", "ballot", "--trust-old-logs", "--accept-loss");
      cluster.west().get(pathOf(onlyInTheWest)).is(503);
      assertThat(cluster.command("refill", "--dc", "west", "--trust-old-logs").succeeded().out())
          .contains("Trusting", "serves again")
          .doesNotContain("Restarting");
      cluster.west().get(pathOf(onlyInTheWest)).is(200);
    }
  }

  /** Leaves only the marker that {@code --new-cluster} writes. */
  private static void wipeAndMarkAsNew(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      for (Path entry : entries.filter(path -> !path.endsWith("new-cluster")).toList()) {
        Shell.run("rm", "-r", entry).succeeded();
      }
    }
  }
}
