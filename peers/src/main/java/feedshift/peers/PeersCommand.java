package feedshift.peers;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The comparison. Exits with 1 if any side gave a wrong page, and with 2 if it could not end. */
@Command(
    name = "feedshift bench peers",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    exitCodeOnExecutionException = 2,
    description =
        "Runs Feedshift, Redis, Cassandra and RocksDB on the same data, and prints the ratios as JSON.")
@SuppressWarnings("FieldCanBeFinal") // picocli sets the options
public final class PeersCommand implements Callable<Integer> {
  /** The sides that run on their own. */
  enum Side {
    ENGINES,
    SERVERS,
    FEEDSHIFT
  }

  private static final double LEAST_FRACTION = 0.0005;
  private static final double MOST_FRACTION = 0.05;
  private static final int LIVE_PERCENT = 20;
  private static final int LEAST_CLUSTER_GB = 16;

  /** A list node keeps all of its data in its share of the heaps. */
  private static final int CLUSTER_GB_AT_FULL_SCALE = 720;

  @Option(
      names = "--fraction",
      paramLabel = "F",
      description = "The share of full scale; box is 0.05.")
  private double fraction = 0.01;

  @Option(
      names = "--seed",
      paramLabel = "N",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Default: a fresh one.")
  private long seed = new SplittableRandom().nextInt(1_000_000);

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "Runs of the engines, and rounds of page reads.")
  private int repeats = 3;

  @Option(
      names = "--only",
      paramLabel = "SIDE",
      split = ",",
      description = "Some of: engines, servers (Redis and Cassandra), feedshift.")
  private List<Side> sides = List.of(Side.values());

  @Option(names = "--redis", hidden = true, required = true)
  private Path redisProgram = Path.of("");

  @Option(names = "--java17", hidden = true, required = true)
  private Path java17 = Path.of("");

  @Option(names = "--cassandra-classpath", hidden = true, required = true)
  private Path cassandraClasspath = Path.of("");

  private final Figures figures = new Figures();
  private final Map<String, Object> result = new LinkedHashMap<>();

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new PeersCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException {
    if (!(fraction >= LEAST_FRACTION && fraction <= MOST_FRACTION) || repeats < 1) {
      System.err.println(
          "feedshift: --fraction must be from 0.0005 to 0.05, and --repeats at least 1");
      return 2;
    }
    Dataset data = new Dataset(seed, fraction);
    Readers readers = new Readers(data);
    try (Scratch scratch = new Scratch()) {
      run(data, readers, scratch);
    }
    if (sides.contains(Side.SERVERS) && sides.contains(Side.FEEDSHIFT)) {
      compare("backfill", "cassandra");
      compare("fanout", "cassandra");
      compare("pages", "cassandra");
      compare("pages", "redis");
      result.put("without_warm_ups", warmRatios());
    }
    result.put("fraction", fraction);
    result.put("seed", seed);
    result.put("cores", Runtime.getRuntime().availableProcessors());
    result.put("entries", data.entries(0, data.posts.length));
    result.put("checked", readers.checked());
    result.put("wrong", readers.wrong());
    result.put("runs", figures.all());
    System.out.println(new JsonMapper().writeValueAsString(result));
    return readers.wrong() == 0 ? 0 : 1;
  }

  private void run(Dataset data, Readers readers, Scratch scratch) throws IOException {
    PageLoad pages = new PageLoad(readers, figures, repeats);
    int firstLive = data.posts.length - data.posts.length / 100 * LIVE_PERCENT;
    if (sides.contains(Side.ENGINES)) {
      Map<String, Double> ratios =
          new EngineContest(data, readers, figures, firstLive)
              .run(scratch.resolve("engine"), repeats);
      result.put("engine_vs_rocksdb", Figures.rounded(Collections.min(ratios.values())));
      ratios.forEach((measure, ratio) ->
          result.put("engine_" + measure + "_vs_rocksdb", Figures.rounded(ratio)));
    }
    if (sides.contains(Side.SERVERS)) {
      try (Redis redis = new Redis(redisProgram, scratch);
          CassandraServer server =
              new CassandraServer(java17, Files.readString(cassandraClasspath).strip(), scratch);
          Cassandra cassandra = new Cassandra(server.port())) {
        new PeerRun(data, pages, firstLive, redis, server, cassandra).run();
      }
    }
    if (sides.contains(Side.FEEDSHIFT)) {
      int memoryGb =
          Math.max(LEAST_CLUSTER_GB, (int) Math.round(fraction * CLUSTER_GB_AT_FULL_SCALE));
      try (Cluster cluster = new Cluster(scratch, memoryGb)) {
        new FeedshiftRun(data, pages, firstLive, cluster).run();
      }
    }
  }

  private void compare(String measure, String peer) {
    String name = "_" + measure + "_per_cpu_s";
    result.put(measure + "_vs_" + peer, ratio("feedshift" + name, peer + name));
  }

  /** The ratios that a warm-up changes, as they are if it is left out. */
  private Map<String, BigDecimal> warmRatios() {
    Map<String, BigDecimal> ratios = new LinkedHashMap<>();
    ratios.put(
        "backfill_vs_cassandra",
        ratio("feedshift_warm_backfill_per_cpu_s", "cassandra_backfill_per_cpu_s"));
    for (String peer : List.of("cassandra", "redis")) {
      ratios.put(
          "pages_vs_" + peer,
          ratio("feedshift_warm_pages_per_cpu_s", peer + "_warm_pages_per_cpu_s"));
    }
    return ratios;
  }

  private BigDecimal ratio(String ours, String theirs) {
    return Figures.rounded(figures.median(ours) / figures.median(theirs));
  }
}
