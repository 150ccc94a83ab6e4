package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@UsesSharedCluster
class MistakesIT {
  @TempDir Path temp;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          migrat | migrat
          local up | --dir
          local up --dir CLUSTER --shards 0 | --shards
          local up --dir CLUSTER --shards 99 | 8 shards
          local start nobody --dir CLUSTER | nobody
          local down --dir EMPTY | no local cluster
          migrate start --dir CLUSTER --bogus | --bogus
          migrate start --dir CLUSTER --shards 8 | --shards
          migrate start --dir CLUSTER --dc north | north
          migrate status --dir EMPTY | cluster.json
          import absent.ndjson --dir CLUSTER | absent.ndjson
          node --name east-row-1 | --config
          bench --scale huge | --scale
          """)
  void aWrongFlagIsNamed(String arguments, String cause, Cluster cluster) {
    Map<String, Object> places = Map.of("CLUSTER", cluster.dir(), "EMPTY", temp);
    Shell.feedshift(
            Stream.of(arguments.split(" ", -1))
                .map(word -> places.getOrDefault(word, word))
                .toArray())
        .failed(2, cause);
  }

  @Test
  void aNodeHasHelpToo() {
    Shell.feedshift("node", "--help").succeeded();
  }

  @Test
  void whatJavaPrintsCostsANodeNoOptionAndStaysOutOfAnExport(Cluster cluster) throws IOException {
    // The node is running already, so this one ends once Java has printed its options.
    Shell.Result node =
        withToolOptions(
            "-Xlog:gc -XX:+PrintCommandLineFlags",
            "node",
            "--dir",
            cluster.dir(),
            "--name",
            "east-row-1");
    assertThat(node.out() + node.err())
        .contains("-XX:+ExitOnOutOfMemoryError", "-XX:ActiveProcessorCount=");
    Files.writeString(temp.resolve("cluster.json"), "{");
    Shell.feedshift("node", "--dir", temp, "--name", "a").failed(2, "not valid JSON");
    Shell.feedshift("node", "--dir", temp, "--nmae", "a").failed(2, "feedshift node --help");

    assertThat(withToolOptions("-Xlog:gc", "export", "--dir", cluster.dir()).succeeded().out())
        .doesNotContain("[gc]");
  }

  private static Shell.Result withToolOptions(String options, Object... arguments) {
    ProcessBuilder command = new ProcessBuilder(Shell.LAUNCHER.toString());
    Stream.of(arguments).forEach(argument -> command.command().add(argument.toString()));
    command.environment().put("JAVA_TOOL_OPTIONS", options);
    return Shell.run(command);
  }

  @Test
  void aLocalClustersDataAndLogsAreTheirOwnersAlone(Cluster cluster) {
    Path dir = cluster.dir();
    assertThat(
            Shell.run(
                    "find",
                    dir.resolve("data"),
                    dir.resolve("logs"),
                    "-mindepth",
                    1,
                    "-perm",
                    "/077")
                .out())
        .isEmpty();
  }

  /** Sends the events of the table in the API's section on likes, and compares its figures. */
  @Test
  void theDocumentedWayToCountLikesIsRight(Cluster cluster) throws IOException {
    List<MatchResult> steps =
        Pattern.compile("(?m)^\\| (\\w+) taps.*\\| `?(like|unlike|nothing)`? \\| (\\d) \\|$")
            .matcher(Files.readString(Shell.ROOT.resolve("docs/api.md")))
            .results()
            .toList();
    assertThat(steps).hasSizeGreaterThan(4);
    ObjectNode post = Events.checkin(Events.newId());
    Map<String, Long> users = new HashMap<>();
    Gateway app = cluster.east();
    for (MatchResult step : steps) {
      if (!step.group(2).equals("nothing")) {
        long user = users.computeIfAbsent(step.group(1), _ -> Events.newId());
        app = app.withSession(app.save(List.of(Events.about(post, step.group(2), user))).session());
      }
      JsonNode counters = app.read(Events.pathOf(post) + "/counters").ok();
      assertThat(counters.path("likes").asInt() - counters.path("unlikes").asInt())
          .as(step.group())
          .isEqualTo(Integer.parseInt(step.group(3)));
    }
  }

  @Test
  void aWrongClusterFileIsExplained(Cluster cluster) throws IOException {
    assertExplained("", "cluster.json");
    assertExplained("{\"nodes\": [", "line 1");
    assertExplained(changed(cluster, file -> file.put("shardz", 3)), "shardz");
    assertExplained(changed(cluster, file -> file.put("shards", "many")), "shards");
    assertExplained(changed(cluster, file -> file.remove("admin_token")), "admin_token");
    assertExplained(changed(cluster, file -> file.withObject("/nodes/0").put("dc", "north")), "dc");
    assertExplained(
        changed(cluster, file -> file.withObject("/nodes/1").put("name", "east-gateway-1")),
        "east-gateway-1");
  }

  @Test
  void aNewerClusterFileIsRefused(Cluster cluster) throws IOException {
    Path file =
        Files.writeString(
            temp.resolve("cluster.json"), changed(cluster, json -> json.put("format", 99)));
    Shell.feedshift("migrate", "status", "--config", file).failed(1, "run a newer Feedshift");
  }

  @Test
  void aWrongTokenIsReported(Cluster cluster) throws IOException {
    Path file =
        Files.writeString(
            temp.resolve("cluster.json"),
            changed(cluster, json -> json.put("admin_token", "x".repeat(43))));
    Shell.feedshift("migrate", "status", "--config", file).failed(1, "token");
  }

  @Test
  void verifyingBeforeTheMoveIsNoSuccess(Cluster cluster) {
    cluster
        .command("migrate", "verify", "--wait")
        .failed(1, "run migrate start first", "nothing was verified");
  }

  @Test
  void aDeployedClusterIsNotReportedAsStopped() throws IOException {
    String hosts =
        IntStream.range(0, 8)
            .mapToObj(i -> "n" + i + (i < 4 ? " east" : " west") + " 1 host=127.0.0.1\n")
            .collect(Collectors.joining());
    Path file = temp.resolve("cluster.json");
    Shell.feedshift("deploy", Files.writeString(temp.resolve("hosts"), hosts), "--out", file)
        .succeeded();
    Shell.feedshift("local", "status", "--config", file).failed(2, "not made by local up");
    Shell.feedshift("local", "down", "--config", file).failed(2, "not made by local up");
  }

  @Test
  void aNodeDoesNotRunTwice(Cluster cluster) {
    Shell.feedshift(
            "node", "--config", cluster.dir().resolve("cluster.json"), "--name", "east-row-1")
        .failed(1, "east-row-1");
  }

  private void assertExplained(String content, String cause) throws IOException {
    Path file = Files.writeString(temp.resolve("cluster.json"), content);
    Shell.feedshift("migrate", "status", "--config", file).failed(2, cause);
  }

  private static String changed(Cluster cluster, Consumer<ObjectNode> change) {
    ObjectNode file = (ObjectNode) cluster.file();
    change.accept(file);
    return file.toString();
  }
}
