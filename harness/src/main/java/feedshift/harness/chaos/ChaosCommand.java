package feedshift.harness.chaos;

import feedshift.harness.LocalCluster;
import feedshift.harness.RunFailed;
import feedshift.harness.history.Checker;
import feedshift.harness.history.History;
import feedshift.harness.history.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The {@code chaos} command. */
@Command(
    name = "chaos",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Breaks a new local cluster in many ways while shards move, and checks every promise.",
      "Exits with 1 if a promise was broken, and with 2 if the run failed in another way."
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses the traffic, the faults and the moves.")
  private long seed = 1;

  @Option(names = "--minutes", paramLabel = "M", description = "How long to go on starting faults.")
  private double minutes = 3;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Calls a second, over both data centers.")
  private int rate = 300;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      converter = KindConverter.class,
      description = "The kinds of fault. hung_disks needs strace and the right to trace.")
  private List<Saboteur.Kind> kinds =
      new ArrayList<>(EnumSet.complementOf(EnumSet.of(Saboteur.Kind.HUNG_DISKS)));

  @Option(names = "--views", description = "Turns both optional views on, and reads from them too.")
  private boolean views;

  @Option(
      names = "--reshard",
      description = "Finishes the first move, and has the faults meet a second.")
  private boolean reshard;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "A new or empty folder for the cluster, its logs and the history. Without it, a temporary one is used, and kept only if the run goes wrong.")
  private @Nullable Path dir;

  @Option(
      names = "--check",
      paramLabel = "FILE",
      description = "Checks an earlier run's history instead of running.")
  private @Nullable Path earlier;

  static final class KindConverter implements picocli.CommandLine.ITypeConverter<Saboteur.Kind> {
    @Override
    public Saboteur.Kind convert(String name) {
      return Saboteur.Kind.valueOf(name.toUpperCase(Locale.ROOT));
    }
  }

  @Override
  public Integer call() {
    try {
      return earlier == null
          ? run()
          : report(History.read(earlier), List.of(), JSON.createObjectNode());
    } catch (RunFailed | IOException e) {
      System.err.println("chaos: " + (e instanceof RunFailed ? e.getMessage() : e));
      return 2;
    }
  }

  private int run() throws IOException {
    checkOptions();
    try (LocalCluster cluster = new LocalCluster(dir)) {
      cluster.keepFiles(true);
      System.out.println("starting a cluster in " + cluster.dir());
      Stream<String> ofViews = views ? Stream.of("--views", "likes,graph") : Stream.empty();
      cluster.up(Stream.concat(ChaosRun.UP_OPTIONS.stream(), ofViews).toList());
      if (reshard) {
        cluster.run("migrate", "start", List.of("--wait"));
        cluster.run("migrate", "finish", List.of("--wait"));
        cluster.run("reshard", "--shards=7", List.of("--content-shards=2"));
      }
      ObjectNode summary = JSON.createObjectNode().put("seed", seed);
      Consumer<String> progress = System.out::println;
      History history;
      List<String> failures;
      try (PrintWriter timeline =
              new PrintWriter(
                  Files.newBufferedWriter(cluster.dir().resolve("timeline.log")), true);
          ChaosRun run = new ChaosRun(cluster, seed, views, progress, timeline::println)) {
        history = run.run(Duration.ofMillis((long) (minutes * 60_000)), rate, kinds);
        failures = run.failures();
        summary.put("commands", run.commands()).put("store_switches", run.switches());
      }
      System.out.printf(
          Locale.ROOT,
          "saving and checking %,d calls, which can take minutes%n",
          history.exchanges().size());
      history.write(cluster.dir().resolve("history.ndjson.gz"));
      int status = report(history, failures, summary);
      cluster.keepFiles(dir != null || status != 0);
      return status;
    }
  }

  private void checkOptions() throws IOException {
    if (!(minutes > 0) || rate < 1) {
      throw new RunFailed("--minutes and --rate have to be above 0");
    }
    if (dir != null && Files.exists(dir)) {
      try (Stream<Path> files = Files.list(dir)) {
        if (files.findAny().isPresent()) {
          throw new RunFailed(dir + " is not empty, and this run destroys data; name a new folder");
        }
      }
    }
  }

  private static int report(History history, List<String> failures, ObjectNode summary) {
    List<Verdict> verdicts = Checker.check(history);
    List<HoldUp> holdUps = HoldUp.of(history);
    long answers =
        history.exchanges().stream().filter(exchange -> !exchange.reply().isUnknown()).count();
    long wrong = verdicts.stream().mapToLong(Verdict::violations).sum();
    System.out.println();
    holdUps.forEach(System.out::println);
    System.out.println();
    verdicts.forEach(System.out::println);
    failures.forEach(failure -> System.out.println("FAILED  " + failure));
    System.out.printf(
        Locale.ROOT,
        "%n%d faults, %,d calls, %,d answers checked, %,d violations%n",
        history.faults().size(),
        history.exchanges().size(),
        answers,
        wrong);
    summary
        .put("faults", history.faults().size())
        .put("calls", history.exchanges().size())
        .put("checked", answers)
        .put("wrong", wrong);
    summary.set(
        "broken",
        JSON.valueToTree(
            verdicts.stream()
                .filter(verdict -> !verdict.held())
                .map(verdict -> verdict.promise().title())
                .toList()));
    summary.set("failures", JSON.valueToTree(failures));
    summary.set("held_up", JSON.valueToTree(holdUps));
    System.out.println(summary);
    return wrong > 0 ? 1 : failures.isEmpty() ? 0 : 2;
  }
}
