package feedshift.harness;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Times every call at two sizes. Exits with 1 if an answer was wrong, and 2 if a run could not end.
 */
@Command(
    name = "calls",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Times every call and operation at its usual size and at ten times that, and checks the answers.")
final class CallsCommand implements Callable<Integer> {
  private static final int LEAST_POSTS = 1000;
  private static final int MOST_POSTS = 1_000_000;

  @Option(
      names = "--posts",
      paramLabel = "N",
      description = "Posts of each large author at the usual size. Default: 100000.")
  private int posts = 100_000;

  @Option(
      names = "--memory-gb",
      paramLabel = "N",
      description = "Memory for the local cluster's heaps. Default: 16.")
  private int memoryGb = 16;

  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    Progress progress = new Progress(System.err);
    try {
      if (posts < LEAST_POSTS || posts > MOST_POSTS) {
        throw new RunFailed("--posts must be from " + LEAST_POSTS + " to " + MOST_POSTS);
      }
      print(measure(1, progress), measure(10, progress));
      return 0;
    } catch (WrongAnswer e) {
      progress.say("wrong answer (" + e.rule() + "): " + e.getMessage());
      return 1;
    } catch (RunFailed e) {
      progress.say("bench calls failed: " + e.getMessage());
      return 2;
    }
  }

  private Timings measure(int factor, Progress progress) {
    Timings timings = new Timings(progress);
    try (LocalCluster local = new LocalCluster(null, progress)) {
      progress.say("Timing at size " + factor + "x, in " + local.dir());
      local.keepFiles(true); // for the nodes' logs, should the run fail
      timings.once(
          "start an empty cluster",
          () -> local.up(List.of("--memory-gb", Integer.toString(memoryGb))));
      try (Rig rig = new Rig(ClusterFile.read(local.clusterFile()), progress)) {
        new TimedOperations(local, rig, new Extremes(posts * factor, factor), timings).run();
      }
      local.keepFiles(false);
    }
    return timings;
  }

  private void print(Timings usual, Timings tenfold) {
    PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
    out.println("| call | 1x, ms | 10x, ms | ratio |\n| --- | --- | --- | --- |");
    Map<String, List<Double>> figures = new LinkedHashMap<>();
    usual
        .millis()
        .forEach((call, small) -> {
          double large = Objects.requireNonNull(tenfold.millis().get(call));
          out.printf(
              Locale.ROOT, "| %s | %,.1f | %,.1f | %.1f |%n", call, small, large, large / small);
          figures.put(call, List.of(small, large));
        });
    out.println(Json.MAPPER.writeValueAsString(Map.of("ms", figures)));
    out.flush();
  }
}
