package feedshift.system;

import static feedshift.system.Events.checkin;
import static feedshift.system.Events.newId;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/migrating.md, on a local cluster. */
@Order(SharedCluster.LAST)
class ReshardIT {
  @Test
  void aFinishedClusterMovesToOtherShardsWithItsCursorsAndSessions(@TempDir Path dir) {
    try (Cluster cluster = new Cluster(Shell.LAUNCHER, dir)) {
      cluster.command("local", "up", "--store", "row", "--memory-gb", 3.5).succeeded();
      Town town = new Town();
      cluster.east().save(town.next(100));
      long author = newId();
      String session = cluster.east().save(List.of(checkin(author), checkin(author))).session();
      Gateway app = cluster.west().withSession(session);
      String posts = "/v1/users/" + author + "/posts?limit=1";
      String rest = posts + "&cursor=" + app.read(posts).ok().path("next").asString();
      List<Long> older = app.read(rest).ids();

      cluster.command("reshard", "--shards", 5, "--content-shards", 2).succeeded();
      cluster.command("reshard", "--shards", 5).succeeded();
      assertThat(cluster.file().path("reshards")).hasSize(1);
      assertThat(cluster.shards("west", "state")).hasSize(5).containsOnly("idle");
      assertThat(cluster.command("migrate", "start", "--shards", 1).err()).contains("go together");

      cluster.command("migrate", "start", "--wait").succeeded();
      Shell.Result early = cluster.command("reshard", "--shards", 9);
      assertThat(early.exit()).isOne();
      assertThat(early.err()).contains("not every shard in the east is finished");
      assertThat(cluster.command("migrate", "finish", "--wait").succeeded().err())
          .contains("frees the source copies of shards 0-4");
      cluster.command("nodes", "drain", "west-row-1", "west-row-2", "west-row-3").succeeded();
      List.of("west-row-1", "west-row-2", "west-row-3").forEach(cluster::kill);

      cluster.command("purge", "--wait").succeeded();

      Answer after = app.read(rest);
      assertThat(after.ids()).hasSize(1).isEqualTo(older);
      assertThat(after.header("Feedshift-Store")).isEqualTo("row");
      assertThat(after.header("Feedshift-Epoch"))
          .isEqualTo(cluster.shards("west", "epoch").getFirst());
      town.writeAndCheck(cluster.west());
    }
  }
}
