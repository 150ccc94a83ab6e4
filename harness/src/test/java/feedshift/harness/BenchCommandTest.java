package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class BenchCommandTest {
  private static final String TINY =
      "--fraction 0.00004 --rate-factor 50 --page-factor 100 --warm-up-s 1 --baseline-s 1 --after-s 1 ";

  @TempDir private Path dir;

  private record Result(int exit, JsonNode json) {}

  @Test
  void twoLoadMachinesCompleteAnInterruptedRoundAndRunAnother() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      assertThat(bench("--round 1").exit()).isEqualTo(2);
      assertThat(bench("--load-only").exit()).isZero();
      Path stateFile = dir.resolve("bench-state.json");
      state(cluster).with(new Round(1_780_000_000_000L, 300, 1, false)).write(stateFile);
      assertThat(bench("--round 3").exit()).isEqualTo(2);

      cluster.refuseOneWriteIn = 100;
      String team = "--round 2 --coordinator 127.0.0.1:" + freePort();
      CompletableFuture<Result> west =
          CompletableFuture.supplyAsync(
              () -> bench(team + " --part 1/2 --dc west"), task -> new Thread(task).start());
      Result east = bench(team + " --part 0/2 --dc east --out " + dir);

      assertThat(List.of(east.exit(), west.join().exit())).containsOnly(0);
      JsonNode json = east.json();
      assertThat(json.propertyNames())
          .contains(
              "entries",
              "events_per_s",
              "pages_per_s",
              "page_p99_worst_ms",
              "ack_p99_ms",
              "ack_p99_ratio",
              "move_s",
              "cutover_delay_max_ms",
              "visible_max_ms",
              "checked",
              "wrong",
              "machines",
              "cores",
              "load_s",
              "rollback_s");
      assertThat(json.path("checked").asLong())
          .isGreaterThan(west.join().json().path("checked").asLong());
      assertThat(json.path("refused_writes").asLong()).isPositive();
      assertThat(json.at("/phases/move/roles/gateway+row/disk_mb").asDouble()).isEqualTo(5);
      assertThat(cluster.commands)
          .containsSubsequence("start", "finish", "east-list/stop", "east-main/evict")
          .doesNotContain("east-main/stop");
      assertThat((long) cluster.store.size()).isEqualTo(2 * state(cluster).workload().length());
      assertThat(Files.readString(dir.resolve("seconds.csv"))).contains(",move,west,");
      assertThat(Files.readString(dir.resolve("latency.svg")))
          .contains("polyline")
          .doesNotContain("NaN");

      Files.writeString(
          stateFile, Files.readString(stateFile).replace("1780000000000", "1780000000001"));
      assertThatThrownBy(() -> state(cluster)).hasMessageContaining("damaged");
    }
  }

  @Test
  void wrongAnswersUnderTrafficFailTheRun() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      cluster.tamper =
          answer -> {
            if (answer.has("entries")) {
              answer.putNull("next").putArray("entries");
            }
          };
      Result result = bench("--keep-list");
      assertThat(result.exit()).isEqualTo(1);
      assertThat(result.json().path("wrong_by_rule").propertyNames())
          .contains("own write", "missing entry");
      assertThat(cluster.commands).containsOnly("start");
    }
  }

  @Test
  void aNewerStateFileIsRefusedByItsVersion() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      Files.writeString(dir.resolve("bench-state.json"), "{\"format\": 2}");
      assertThatThrownBy(() -> state(cluster)).hasMessageContaining("a newer version");
    }
  }

  @Test
  void badOptionsAreRefused() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      for (String options :
          List.of("--scale box", "--part 2/2", "--dc east", "--round 0", "--config other.json")) {
        assertThat(bench(options).exit()).as(options).isEqualTo(2);
      }
      assertThat(cluster.store.size()).isZero();
    }
  }

  private RunState state(MockCluster cluster) {
    PlanOptions options =
        CommandLine.populateCommand(new PlanOptions(), TINY.trim().split(" ", -1));
    return RunState.read(dir.resolve("bench-state.json"), cluster.file(), options.plan());
  }

  private Result bench(String options) {
    StringWriter out = new StringWriter();
    int exit =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .execute((TINY + "--dir " + dir + " " + options).split(" ", -1));
    return new Result(exit, Json.MAPPER.readTree(out.toString()));
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
