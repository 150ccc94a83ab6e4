package feedshift.cli.dev;

import feedshift.cli.cluster.LocalPorts;
import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "dev",
    description =
        "Serves the whole API from one process, for a laptop or an app's tests, until SIGTERM or Ctrl-C.")
public final class DevCommand implements Callable<Integer> {
  private static final int MOST_PORT = 0xffff;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The port on 127.0.0.1, or 0 for any free one. Default: ${DEFAULT-VALUE}.")
  int port = 8400;

  @Option(
      names = "--token",
      paramLabel = "T",
      description = "The admin token. Without this flag, one is made and printed.")
  @Nullable String token;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where to keep the data. Without this flag, the data goes when dev ends.")
  @Nullable Path dir;

  private volatile boolean isServing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkFlags();
    DevFolder folder =
        DevFolder.open(dir == null ? Files.createTempDirectory("feedshift-dev-") : dir);
    DevCluster cluster;
    try (LocalPorts ports = LocalPorts.claim(0)) {
      ClusterConfig config =
          DevPlan.of(
              folder.data(),
              folder.tokens(token),
              port == 0 ? ports.first() : port,
              ports.first() + 1);
      folder.forgetEarlierStarts(config);
      Doze.wake();
      cluster = new DevCluster(config);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster, folder), "stop"));
      cluster.start(folder.isNew());
      while (!cluster.isReady()) {
        Thread.sleep(10);
        Doze.wake();
        cluster.restartIfAsked();
      }
      folder.announce(config);
      isServing = true;
      if (token == null) {
        System.out.println("Token: " + config.adminToken());
      }
      System.out.println("Ready at " + config.nodes().getFirst().url());
    }
    try {
      while (true) {
        Thread.sleep(Doze.UPKEEP_PERIOD);
        Doze.allowUpkeep();
        cluster.restartIfAsked();
      }
    } finally {
      isServing = false;
    }
  }

  private void checkFlags() {
    if (port < 0 || port > MOST_PORT) {
      throw Failure.usage("--port must be from 0 to " + MOST_PORT);
    }
    if (port != 0 && !LocalPorts.isFree(port)) {
      throw Failure.failed("port " + port + " is in use or not allowed, so give another --port");
    }
    if (token != null && !token.matches("[!-~]+")) {
      throw Failure.usage("--token must be printable ASCII without spaces, and not empty");
    }
  }

  private void stop(DevCluster cluster, DevFolder folder) {
    Doze.wake();
    cluster.close();
    if (dir == null) {
      LocalCluster.delete(folder.dir());
    }
    if (isServing) {
      // A stop that was asked for is a success, but the JVM would report 128 plus the signal.
      Runtime.getRuntime().halt(0);
    }
  }
}
