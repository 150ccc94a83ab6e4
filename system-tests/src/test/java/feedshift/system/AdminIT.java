package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

@UsesSharedCluster
class AdminIT {
  private final Cluster cluster;
  private final Gateway admin;

  AdminIT(Cluster cluster) {
    this.cluster = cluster;
    admin = cluster.admin("east");
  }

  @Test
  void callsNeedTheRightToken() {
    Gateway app = cluster.east();
    for (Gateway stranger : List.of(app.anonymous(), app.withToken("wrong"))) {
      stranger.get("/v1/users/1/feed").problem(401);
      stranger.write(Events.checkin(1)).problem(401);
      stranger.get("/v1/admin/migration").problem(401);
    }
    app.get("/v1/admin/migration").problem(403);
    app.get("/v1/admin/export").problem(403);
    app.post("/v1/admin/migration/start", "{}").problem(403);
    assertThat(cluster.shards("east", "state")).containsOnly("idle");
  }

  @Test
  void probesNeedNoToken() {
    Gateway anyone = admin.anonymous();
    anyone.get("/healthz").ok();
    anyone.read("/readyz").ok();
    assertThat(anyone.get("/metrics").is(200).body()).contains("# TYPE feedshift_");
  }

  @Test
  void aNewNodeIsReadyOnlyOnceItHasWarmedUp() throws IOException {
    for (String node : List.of("east-log-1", "east-list-1", "east-row-1")) {
      String log = Files.readString(cluster.dir().resolve("logs/" + node + ".log"));
      assertThat(log.split(node + " is ready", 2)[0]).contains("warm-up of this first start");
    }
  }

  @Test
  void wrongPathsMethodsAndCommandsAreRefused() {
    admin.get("/v1/nothing").problem(404);
    admin.post("/v1/admin/migration/explode", "{}").problem(404);
    admin.get("/v1/admin/nodes/nobody/metrics").problem(404);
    assertThat(admin.get("/v1/events").is(405).header("Allow")).isEqualTo("POST");
    for (String body :
        List.of("{\"shards\":[8]}", "{\"shards\":[]}", "{\"shard\":1}", "{\"cutover\":1}", "{")) {
      admin.post("/v1/admin/migration/start", body).problem(400);
    }
    assertThat(cluster.shards("east", "state")).containsOnly("idle");
  }

  @Test
  void showsEvictsAndStopsNodes() {
    eventually(() ->
        assertThat(admin.get("/v1/admin/nodes").ok().path("nodes"))
            .hasSize(9)
            .allMatch(node -> node.path("ready").asBoolean()));
    String node = "/v1/admin/nodes/east-row-3";
    assertThat(admin.get(node + "/metrics").is(200).body()).contains("# TYPE feedshift_");
    admin.post(node + "/evict", "{}").ok();
    admin.post(node + "/stop", "{}").ok();
    cluster.awaitExit("east-row-3");
    admin.get(node + "/metrics").problem(503);
    cluster.start("east-row-3");
  }

  @Test
  void tokensStayOutOfLogsAndProcessLists() throws IOException {
    assertThat(Files.getPosixFilePermissions(cluster.dir().resolve("cluster.json")))
        .allMatch(permission -> permission.name().startsWith("OWNER"));
    List<String> texts = new ArrayList<>();
    for (JsonNode node : cluster.file().path("nodes")) {
      texts.add(
          Files.readString(cluster.dir().resolve("logs/" + node.path("name").asString() + ".log")));
      texts.add(
          ProcessHandle.of(node.path("pid").asLong())
              .orElseThrow()
              .info()
              .commandLine()
              .orElseThrow());
    }
    assertThat(String.join("\n", texts)).doesNotContain(cluster.appToken(), cluster.adminToken());
  }
}
