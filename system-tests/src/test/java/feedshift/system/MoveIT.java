package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class MoveIT {
  private final Cluster cluster;
  private final Town town = new Town();

  MoveIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void restore() {
    cluster.restore();
  }

  @Test
  void everyStepOfTheCommandKeepsTheAnswers() {
    town.writeAndCheck(cluster.east());
    assertThat(cluster.command("migrate", "plan").succeeded().out())
        .contains("west: " + Cluster.SHARDS + " shards would move in about", "row disk peaks at");
    assertThat(cluster.admin("east").get("/v1/admin/plan?shards=1").ok().path("shards")).hasSize(1);
    step("ready", "start", "--no-cutover");
    step("ready", "verify");
    step("moved", "cutover");
    step("idle", "rollback");
    step("moved", "start");
    step("finished", "finish");
    step("idle", "rollback");
    town.awaitIn(cluster);
    JsonNode status = Events.json(cluster.command("migrate", "status", "--json").succeeded().out());
    assertThat(status.at("/west/audit").valueStream().map(entry -> entry.path("action").asString()))
        .endsWith("start", "verify", "cutover", "rollback", "start", "finish", "rollback");
  }

  @Test
  void aCursorOutlivesCutoverAndRollbackInEitherDataCenter() {
    long user = Events.newId();
    List<ObjectNode> posts = Stream.generate(() -> Events.checkin(user)).limit(9).toList();
    String session = cluster.east().save(posts).session();
    String path = "/v1/users/" + user + "/feed?limit=3";
    Answer first = cluster.east().read(path);
    cluster.moveToRowStore();
    cluster.east().save(List.of(Events.checkin(user)));
    Answer second =
        cluster
            .west()
            .withSession(session)
            .read(path + "&cursor=" + first.ok().path("next").asString());
    cluster.rollBack();
    Answer third =
        cluster.gateway("east", 2).read(path + "&cursor=" + second.ok().path("next").asString());

    List<Answer> pages = List.of(first, second, third);
    assertThat(pages)
        .map(page -> page.header("Feedshift-Store"))
        .containsExactly("list", "row", "list");
    assertThat(pages)
        .flatMap(Answer::ids)
        .isEqualTo(posts.reversed().stream().map(Events::id).toList());
    assertThat(Integer.parseInt(third.header("Feedshift-Epoch")))
        .isEqualTo(Integer.parseInt(first.header("Feedshift-Epoch")) + 2);
  }

  /** Each shard is held in another state, so that one restart covers them all. */
  @Test
  void aRestartInEveryStateLosesNothingAndTheMoveGoesOn() {
    town.writeAndCheck(cluster.east());
    cluster.ask("pause", "{\"shards\":[1]}");
    cluster.ask("start", "{\"shards\":[1,2,3],\"cutover\":false}");
    cluster.ask("start", "{\"shards\":[4,5,6,7]}");
    awaitStates("idle backfilling ready ready moved moved moved moved");
    cluster.ask("pause", "{\"shards\":[2]}");
    cluster.ask("verify", "{\"shards\":[2]}");
    cluster.ask("finish", "{\"shards\":[5,7]}");
    awaitStates("idle backfilling verifying ready moved finished moved finished");
    town.writeAndCheck(cluster.east());
    Cluster.DCS.forEach(dc -> cluster.kill(dc + "-list-1")); // a rollback waits for the list copy
    cluster.ask("rollback", "{\"shards\":[6,7]}");
    awaitStates("idle backfilling verifying ready moved finished rolling_back rolling_back");
    cluster.west().save(town.next(40));

    cluster.down();
    cluster.up();

    awaitStates("idle backfilling verifying ready moved finished idle idle");
    town.awaitIn(cluster);
    cluster.ask("resume", "{}");
    cluster.ask("start", "{}");
    awaitStates("moved ready ready ready moved finished moved moved");
    cluster.ask("cutover", "{}");
    awaitStates("moved moved moved moved moved finished moved moved");
    town.writeAndCheck(cluster.west());
  }

  private void step(String state, String... arguments) {
    cluster
        .command(
            Stream.concat(
                    Stream.of("migrate"), Stream.concat(Stream.of(arguments), Stream.of("--wait")))
                .toArray())
        .succeeded();
    Cluster.DCS.forEach(dc -> assertThat(cluster.shards(dc, "state")).containsOnly(state));
    town.writeAndCheck(cluster.east());
  }

  private void awaitStates(String states) {
    for (String dc : Cluster.DCS) {
      eventually(() -> assertThat(String.join(" ", cluster.shards(dc, "state"))).isEqualTo(states));
    }
  }
}
