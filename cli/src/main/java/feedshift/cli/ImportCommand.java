package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Saves the events of an NDJSON file. Running it again is safe.")
final class ImportCommand implements Callable<Integer> {
  @Mixin Target target = new Target();

  @Parameters(
      paramLabel = "FILE",
      description = "One event a line, plain or gzip; - reads standard input.")
  Path file = Path.of("");

  @Option(names = "--dc", description = "The events' home: east (the default) or west.")
  Dc dc = Dc.EAST;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Requests in flight (default: ${DEFAULT-VALUE}).")
  int parallel = 4;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (parallel < 1 || parallel > 256) {
      throw Failure.usage("--parallel must be from 1 to 256");
    }
    ClusterConfig config = target.read();
    Importer importer =
        new Importer(senders(config), gateways(Gateways.urls(config, dc), config.adminToken()));
    boolean standardInput = file.toString().equals("-");
    if (!standardInput && (!Files.exists(file) || Files.isDirectory(file))) {
      throw Failure.usage(file + " is not a file");
    }
    long size = standardInput || !Files.isRegularFile(file) ? 0 : Files.size(file);
    try (FileInputStream in =
            standardInput
                ? new FileInputStream(FileDescriptor.in)
                : new FileInputStream(file.toFile());
        ProgressLine progress = new ProgressLine()) {
      importer.run(
          new EventBatches(in),
          () -> progress.show((size == 0 ? "" : bar(in, size) + " ") + importer.summary()));
    } finally {
      System.out.println(importer.summary());
    }
    if (importer.sawNoEvent()) {
      System.err.println(
          "feedshift: warning: " + (standardInput ? "the input" : file) + " holds no events");
    }
    return 0;
  }

  private static String bar(FileInputStream in, long size) {
    try {
      return ProgressLine.bar((double) in.getChannel().position() / size);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the file", e);
    }
  }

  /** Each sender starts at another gateway, which spreads the load. */
  private List<Gateways> senders(ClusterConfig config) {
    List<String> urls = new ArrayList<>(Gateways.urls(config, dc));
    List<Gateways> senders = new ArrayList<>();
    for (int i = 0; i < parallel; i++) {
      senders.add(gateways(List.copyOf(urls), config.appToken()));
      Collections.rotate(urls, 1);
    }
    return senders;
  }

  private static Gateways gateways(List<String> urls, String token) {
    return new Gateways(urls, token, Duration.ofSeconds(20), Duration.ofSeconds(60));
  }
}
