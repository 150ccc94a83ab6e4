package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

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
              "ack_p99_whole_ratio",
              "ack_p99_worst_ratio",
              "move_s",
              "whole_s",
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
      assertThat(json.at("/worst_window/slow_pages").asLong()).isPositive();
      assertThat(json.path("refused_writes").asLong()).isPositive();
      assertThat(json.path("whole_s")).isEqualTo(json.path("move_s"));
      assertThat(json.at("/phases/move/roles/gateway+row/disk_mb").asDouble()).isEqualTo(10);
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
  void starsAgreeWithTheModelAndAreReportedApart() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      cluster.refuseOneWriteIn = 20;
      assertThat(bench("--shape stars --load-only").exit()).isZero();
      Round interrupted =
          new Round(1_780_000_000_000L, 300, 1, false, List.of(0L, 0L, 45L, 45L, 250L, 350L));
      state(cluster, "--shape stars").with(interrupted).write(dir.resolve("bench-state.json"));
      Result result = bench("--shape stars --round 2 --baseline-s 2");
      assertThat(result.exit()).isZero();
      JsonNode heavy = result.json().path("heavy_senders");
      assertThat(heavy.propertyNames())
          .containsExactly("star_bursts", "star_chatter", "fans", "import");
      assertThat(heavy.findValues("saved_events")).anyMatch(saved -> saved.asLong() > 0);
      assertThat((long) cluster.store.size())
          .isEqualTo(state(cluster, "--shape stars").workload().events());
    }
  }

  @Test
  void growthMeasuresAtEachSizeAndRestartsARowNode() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      // The row nodes are down for a while after `finish`, and the import must wait for them.
      AtomicInteger looks = new AtomicInteger();
      cluster.rowsAreUp =
          () -> !cluster.commands.contains("west-main/evict") || looks.incrementAndGet() > 50;
      int full = 31_000;

      // The import is held back once the size is reached, until bench has seen that size.
      AtomicInteger looksAtImport = new AtomicInteger();
      AtomicBoolean seenFull = new AtomicBoolean();
      cluster.diskBytes =
          () -> {
            seenFull.set(cluster.store.size() >= full);
            return seenFull.get() ? 1 << 20 : 1 << 19;
          };
      cluster.refuses =
          body -> {
            boolean isImport = body.length() > 20_000 && cluster.commands.contains("finish");
            if (isImport) {
              looksAtImport.compareAndSet(0, looks.get());
            }
            return isImport && cluster.store.size() >= full && !seenFull.get();
          };
      Result result =
          bench(
              "--config " + dir.resolve("cluster.json"),
              "--shape growth --row-memory-mb 1 --grow-to 1 --rate-factor 10 --page-factor 10");
      assertThat(result.exit()).isZero();
      assertThat(looksAtImport.get()).isGreaterThan(50);
      JsonNode points = result.json().at("/growth/points");
      assertThat(points.findValuesAsString("phase")).containsExactly("after", "at_1x", "restarted");
      assertThat(points.at("/1/nodes/east-main/heap_mb").asInt()).isEqualTo(3);
      assertThat(points.at("/1/page_p99_ms").isNumber()).isTrue();
      assertThat(cluster.commands).containsSubsequence("finish", "west-main/stop");
    }
  }

  @Test
  void anAppsRefreshNoticesEachKindOfOwnWriteThatIsIgnored() throws IOException {
    for (String ignored : List.of("", "follow", "unfollow", "edit", "delete")) {
      try (MockCluster cluster = new MockCluster();
          Rig rig = MockCluster.quietRig(cluster.file())) {
        Workload workload =
            new Workload(
                1,
                new Scale(Scale.LEAST_CYCLES),
                List.of(new Round(1_800_000_000_000L, 20, 5, true)));
        EventWriter writer = new EventWriter(workload);
        OwnWrites ownWrites = new OwnWrites(workload, true);
        Client client = rig.newClient(0);
        for (long position = 0; position < workload.length(); position++) {
          boolean live = position >= workload.scale().historyEvents();
          cluster.store.ignoredType = live ? ignored : "";
          Kind kind = workload.kindAt(position);
          for (int dc = 0; dc < 2 && kind != Kind.LIKE && kind != Kind.UNLIKE; dc++) {
            writer.write(dc, position);
            cluster.store.save(Json.MAPPER.readTree(writer.take()));
            long number = workload.numberAt(dc, position);
            if (live && kind != Kind.POST) {
              String path = new Feed(Feed.Of.HOME, workload.actor(kind, number)).path(workload);
              Page page = new Page();
              page.read(client.call(Request.get(path, "", Duration.ofSeconds(30))), true);
              long reached = position;
              rig.findings().check(dc, kind, () -> ownWrites.check(page, kind, number, reached));
            }
          }
        }
        List<String> wrong = rig.findings().summary().details();
        if (ignored.isEmpty()) {
          assertThat(wrong).isEmpty();
        } else {
          assertThat(wrong).anyMatch(line -> line.contains("acknowledged " + ignored));
        }
      }
    }
  }

  @Test
  void writesAreSavedWhileEveryConnectionForReadsWaits() throws IOException {
    try (MockCluster cluster = new MockCluster();
        Rig rig = MockCluster.quietRig(cluster.file())) {
      cluster.ignores = path -> path.endsWith("/feed") || path.endsWith("/counters");
      Plan plan = plan("--shape app --page-factor 1000");
      Workload workload =
          new Workload(1, plan.scale(), List.of(new Round(1_800_000_000_000L, 300, 100, true)));
      try (Traffic traffic =
          new Traffic(
              rig,
              workload,
              plan,
              Team.alone(List.of(0)),
              plan.scale().historyEvents(),
              System.nanoTime())) {
        // By the third second, more reads have been due than a client has connections.
        while (rig.measurements().spread(Measurements.Metric.ACK, 0, 2, 3).count() == 0) {
          traffic.checkRunning();
          assertThat(rig.findings().get(Findings.Count.FAILED_READS)).isZero();
          Threads.sleep(Duration.ofMillis(50));
        }
      }
    }
  }

  @Test
  void aSilentGatewayIsLeftOutBeforeItsReadsTimeOut() throws IOException {
    try (MockCluster well = new MockCluster();
        MockCluster silent = new MockCluster()) {
      silent.ignores = _ -> true;
      List<ClusterFile.Node> both =
          Stream.of(well, silent).flatMap(cluster -> cluster.file().nodes().stream()).toList();
      try (Rig rig = MockCluster.quietRig(new ClusterFile("app", "admin", both))) {
        EventLoop loop = rig.nextLoop();
        Client client = new Client(loop, rig.cluster(), 0);
        Request read = Request.get("/v1/users/1/feed", "app", Duration.ofHours(1));
        Semaphore answers = new Semaphore(0);
        // Of each two reads, one goes to the silent gateway until the client leaves it out.
        for (int tries = 0; answers.drainPermits() < 10; tries++) {
          assertThat(tries).isLessThan(20);
          IntStream.range(0, 10)
              .forEach(_ -> loop.execute(() -> client.send(read, _ -> answers.release())));
          Threads.sleep(Duration.ofMillis(500));
        }
      }
    }
  }

  @Test
  void storesThatDifferFromTheHotSetsFailTheRun() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      cluster.tamperInStores =
          answer ->
              answer
                  .findParents("likes")
                  .forEach(post -> ((ObjectNode) post).put("likes", 999_999));
      Result result = bench("--keep-list");
      assertThat(result.json().path("wrong_by_rule").propertyNames()).containsExactly("counter");
    }
  }

  @Test
  void resendsToADataCenterThatCannotBeReachedAreNotFailedCalls() throws IOException {
    try (MockCluster cluster = new MockCluster();
        MockCluster cutOff = new MockCluster()) {
      cutOff.ignores = _ -> true;
      List<ClusterFile.Node> nodes =
          Stream.concat(cluster.file().nodesIn(0).stream(), cutOff.file().nodesIn(1).stream())
              .toList();
      Plan plan = plan("--rate-factor 500");
      Workload workload =
          new Workload(1, plan.scale(), List.of(new Round(1_800_000_000_000L, 3000, 1000, true)));
      try (Rig rig = MockCluster.quietRig(new ClusterFile("app", "admin", nodes));
          Traffic traffic =
              new Traffic(
                  rig,
                  workload,
                  plan,
                  Team.alone(List.of(0)),
                  plan.scale().historyEvents(),
                  System.nanoTime())) {
        while (rig.findings().get(Findings.Count.UNANSWERED_RESENDS) == 0) {
          traffic.checkRunning();
          assertThat(rig.measurements().spread(Measurements.Metric.FAILED_WRITE, 1, 0, 60).count())
              .isZero();
          Threads.sleep(Duration.ofMillis(50));
        }
      }
    }
  }

  @Test
  void aRunThatCannotEndStillGivesItsFigures() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      cluster.tamper =
          answer -> {
            if (cluster.commands.contains("start") && answer.has("shards")) {
              answer.putArray("shards").addObject().put("serving", "list").put("state", "failed");
            }
          };
      Result result = bench("--out " + dir);
      assertThat(result.exit()).isEqualTo(2);
      assertThat(result.json().path("failed").asString()).contains("move failed");
      assertThat(result.json().path("move_s").isNull()).isTrue();
      assertThat(result.json().at("/phases/baseline/events_per_s").asDouble()).isPositive();
    }
  }

  @Test
  void aCopyThatFollowsTheCutoverCountsInTheWholeTimeAndComesBeforeTheFinish() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      AtomicInteger polls = new AtomicInteger();
      int trailingPolls = 20;
      cluster.tamper =
          answer -> {
            if (answer.at("/shards/0/state").asString("").equals("moved")
                && polls.incrementAndGet() < trailingPolls) {
              assertThat(cluster.commands).doesNotContain("finish");
              answer.withObject("/shards/0").putArray("unverified").add("east-main");
            }
          };
      JsonNode json = bench("--out " + dir).json();
      assertThat(polls).hasValueGreaterThanOrEqualTo(trailingPolls);
      assertThat(json.path("whole_s").asDouble()).isGreaterThan(json.path("move_s").asDouble());
      assertThat(json.path("phases").propertyNames()).containsSequence("move", "trailing");
    }
  }

  @Test
  void aStateFileOfTheFirstFormatIsRead() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      String state =
          """
          {"cluster":%d,"seed":1,"scale":{"cycles":20},"load_s":1.5,"rounds":[\
          {"start_ms":1780000000000,"events_per_second":300.0,"cycles":2,"complete":true}]}\
          """
              .formatted(crc("app"));
      Files.writeString(
          dir.resolve("bench-state.json"),
          "{\"format\":1,\"crc32c\":%d,\"state\":%s}".formatted(crc(state), state));
      assertThat(state(cluster).rounds())
          .containsExactly(new Round(1_780_000_000_000L, 300, 2, true));
    }
  }

  @Test
  void onlyTheStandardAndTheAppShapeShareAHistory() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      state(cluster).withLoad(1.5).write(dir.resolve("bench-state.json"));
      for (Shape shape : Shape.values()) {
        assertThat(state(cluster, "--shape " + shape.name().toLowerCase(Locale.ROOT)).hasHistory())
            .as("%s", shape)
            .isEqualTo(shape == Shape.STANDARD || shape == Shape.APP);
      }
    }
  }

  @Test
  void aNewerStateFileIsRefusedByItsVersion() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      Files.writeString(dir.resolve("bench-state.json"), "{\"format\": 3}");
      assertThatThrownBy(() -> state(cluster)).hasMessageContaining("a newer version");
    }
  }

  @Test
  void badOptionsAreRefused() throws IOException {
    try (MockCluster cluster = new MockCluster()) {
      cluster.describeIn(dir);
      for (String options :
          List.of(
              "--scale box",
              "--part 2/2",
              "--dc east",
              "--round 0",
              "--config other.json",
              "--shape big",
              "--faults all",
              "--grow-to 4")) {
        assertThat(bench(options).exit()).as(options).isEqualTo(2);
      }
      assertThat(cluster.store.size()).isZero();
    }
  }

  private RunState state(MockCluster cluster) {
    return state(cluster, "");
  }

  private RunState state(MockCluster cluster, String options) {
    return RunState.read(dir.resolve("bench-state.json"), cluster.file(), plan(options));
  }

  private static Plan plan(String more) {
    PlanOptions options = new PlanOptions();
    new CommandLine(options)
        .setOverwrittenOptionsAllowed(true)
        .parseArgs((TINY + more).trim().split(" ", -1));
    return options.plan();
  }

  private static long crc(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(StandardCharsets.UTF_8));
    return crc.getValue();
  }

  private Result bench(String options) {
    return bench("--dir " + dir, options);
  }

  private Result bench(String where, String options) {
    StringWriter out = new StringWriter();
    int exit =
        new CommandLine(new BenchCommand())
            .setOut(new PrintWriter(out))
            .setOverwrittenOptionsAllowed(true)
            .execute((TINY + where + " " + options).split(" ", -1));
    return new Result(exit, Json.MAPPER.readTree(out.toString()));
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
