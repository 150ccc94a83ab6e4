package feedshift.system;

import static feedshift.system.Events.checkin;
import static feedshift.system.Events.id;
import static feedshift.system.Events.newId;
import static feedshift.system.Events.pathOf;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class FaultsIT {
  private static final Pattern LEADS_A_PARTITION =
      Pattern.compile("(?m)^feedshift_log_leading\\S* [1-9]");

  private final Cluster cluster;
  private final Gateway east;
  private final Town town = new Town();

  FaultsIT(Cluster cluster) {
    this.cluster = cluster;
    east = cluster.east();
  }

  @BeforeEach
  void populate() {
    town.writeAndCheck(east);
  }

  @AfterEach
  void restore() {
    cluster.restore();
  }

  @Test
  void aKilledListNodeIsRebuiltFromTheLog() {
    cluster.kill("east-list-1");
    String session = east.save(town.next(40)).session();
    Answer refused = east.get("/v1/users/1/feed");
    refused.problem(503);
    assertThat(refused.header("Retry-After")).isNotEmpty();
    eventually(() -> east.get("/readyz").problem(503));
    cluster.start("east-list-1");
    town.check(east.withSession(session));
  }

  @Test
  void listNodesMayStopForGoodOnceAllShardsAreFinished() {
    cluster.moveToRowStore();
    cluster.ask("finish", "{}");
    cluster.awaitAll("finished");
    Cluster.DCS.forEach(dc -> cluster.kill(dc + "-list-1"));
    town.writeAndCheck(east);
    town.awaitIn(cluster);
    cluster.kill("east-gateway-1");
    cluster.start("east-gateway-1");
    eventually(() -> east.get("/readyz").is(200)); // a gateway that never met a list node
    town.writeAndCheck(east);
  }

  @Test
  void rowNodesMayBeKilledInTurn() {
    cluster.moveToRowStore();
    cluster.kill("east-row-1");
    town.writeAndCheck(east);
    cluster.start("east-row-1");
    cluster.kill("east-row-2");
    cluster.kill("east-row-3");
    town.writeAndCheck(east); // only the restarted copy is left to answer
  }

  @Test
  void aKilledLogLeaderLosesNoAcknowledgedWrite() {
    String leader = logLeader();
    east.save(town.next(40));
    cluster.kill(leader);
    town.writeAndCheck(east);
    cluster.start(leader);
    town.writeAndCheck(east);
    town.awaitIn(cluster);
  }

  @Test
  void bothSidesOfAPartitionWorkAndThenAgree() {
    Gateway west = cluster.west();
    town.awaitIn(cluster);
    cluster.partition();
    town.writeAndCheck(east);
    west.save(town.next(40));
    long user = newId();
    ObjectNode eastern = Events.review(user, "east");
    ObjectNode twice = checkin(user);
    String session = east.save(List.of(eastern, twice)).session();
    west.save(List.of(eastern.deepCopy().put("text", "west"), twice));
    String path = pathOf(eastern) + "?viewer=" + user;
    assertThat(west.read(path).ok().path("text").asString()).isEqualTo("west");
    west.withSession(session).get(path).problem(503);
    west.withSession(session).save(List.of(checkin(newId())));

    cluster.heal();

    town.awaitIn(cluster);
    eventually(() -> {
      Answer page = east.read("/v1/users/" + user + "/feed");
      assertThat(page.ids()).containsExactly(id(twice), id(eastern));
      assertThat(page.ok().at("/entries/0/counters/author"))
          .isEqualTo(Events.json("{\"reviews\":2,\"photos\":0,\"checkins\":1}"));
      assertThat(west.withSession(session).read("/v1/users/" + user + "/feed").ok())
          .isEqualTo(page.ok());
    });
  }

  private String logLeader() {
    return Stream.of("east-log-1", "east-log-2", "east-log-3")
        .filter(node ->
            LEADS_A_PARTITION
                .matcher(cluster.admin("east").read("/v1/admin/nodes/" + node + "/metrics").body())
                .find())
        .findFirst()
        .orElseThrow();
  }
}
