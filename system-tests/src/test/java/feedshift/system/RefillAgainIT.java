package feedshift.system;

import static feedshift.system.Events.checkin;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** A data center whose control serves can still need a refill. */
@Order(SharedCluster.LAST)
class RefillAgainIT {
  private static final List<String> LOGS = List.of("west-log-1", "west-log-2", "west-log-3");

  @Test
  void forADiskThatTurnsUpLaterAndForTwoLostLogs(@TempDir Path dir, @TempDir Path shelf) {
    try (Cluster cluster = new Cluster(Shell.LAUNCHER, dir).up()) {
      cluster.partition();
      cluster.kill(LOGS.getLast()); // so the first must have whatever is acknowledged
      ObjectNode onlyInTheWest = checkin(newId());
      eventually(() -> cluster.west().save(List.of(onlyInTheWest)).ok());
      eventually(() -> cluster.west().get(pathOf(onlyInTheWest)).is(200));
      LOGS.subList(0, 2).forEach(cluster::kill);
      for (String name : LOGS) {
        Shell.run("mv", folder(cluster, name), shelf.resolve(name)).succeeded();
      }
      cluster.heal();
      cluster.command("refill", "--dc", "west").succeeded();
      cluster.west().get(pathOf(onlyInTheWest)).is(404);

      String found = LOGS.getFirst();
      cluster.kill(found);
      Shell.run("rm", "-r", folder(cluster, found)).succeeded();
      Shell.run("mv", shelf.resolve(found), folder(cluster, found)).succeeded();
      assertThat(cluster.command("refill", "--dc", "west").succeeded().out())
          .contains("Restarting");
      cluster.west().get(pathOf(onlyInTheWest)).is(200);

      for (String name : LOGS.subList(0, 2)) {
        cluster.kill(name);
        Shell.run("rm", "-r", folder(cluster, name).resolve("log-0")).succeeded();
      }
      assertThat(cluster.command("refill", "--dc", "west").succeeded().out())
          .contains("Restarting");
      cluster.west().get(pathOf(onlyInTheWest)).is(200);
    }
  }

  private static Path folder(Cluster cluster, String name) {
    return Path.of(cluster.node(name).path("data_dir").asString());
  }
}
