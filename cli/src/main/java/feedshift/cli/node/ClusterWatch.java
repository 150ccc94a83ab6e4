package feedshift.cli.node;

import feedshift.cli.cluster.LocalPlan;
import feedshift.cli.console.Deadline;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterFile;
import feedshift.core.fence.Fence;
import feedshift.host.RealHost;
import feedshift.runtime.NewerFormat;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands a running node each new version of its cluster file. A bad version changes nothing. */
public final class ClusterWatch {
  public static final String REFUSED_GAUGE = "feedshift_node_cluster_file_refused";
  public static final String RESTART_GAUGE = "feedshift_node_restart_needed";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterWatch.class);

  /** A refused file may become usable as it is, once its certificate's start has come. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  private final Path file;
  private final RealHost host;
  private final Fence fence;
  private volatile ClusterConfig followed;
  private byte[] seen = new byte[0];
  private Deadline nextTry = Deadline.after(Duration.ZERO);
  private volatile String lastTrouble = "";

  ClusterWatch(Path file, ClusterConfig followed, RealHost host, Fence fence) {
    this.file = file;
    this.followed = followed;
    this.host = host;
    this.fence = fence;
    if (!followed.adminToken().isEmpty() && !LocalPlan.isLocal(followed)) {
      LOG.warn(
          "{} has the tokens themselves; feedshift tokens hash leaves only their hashes", file);
    }
    GaugeWithCallback.builder()
        .name(REFUSED_GAUGE)
        .help("1 while the node cannot read or follow its cluster file, and keeps an earlier one")
        .callback(out -> out.call(lastTrouble.isEmpty() ? 0 : 1))
        .register(host.metrics());
    boolean startedAlone = followed.needsRestartForJoin(followed.nodes().get(host.node()));
    GaugeWithCallback.builder()
        .name(RESTART_GAUGE)
        .help("1 while the node must restart before the second data center can join")
        .callback(out -> out.call(startedAlone && this.followed.dcs().size() > 1 ? 1 : 0))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_node_cluster_file_generation")
        .help("The generation of the cluster file that the node follows")
        .callback(out -> out.call((double) this.followed.generation()))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_node_data_centers")
        .help("How many data centers the cluster file that the node follows has")
        .callback(out -> out.call(this.followed.dcs().size()))
        .register(host.metrics());
  }

  void poll() {
    try {
      // Content, since a copy may keep the size and the time of the file that it replaces.
      byte[] content = Files.readAllBytes(file);
      boolean isNew = !Arrays.equals(content, seen);
      if (isNew) {
        seen = content;
        warnUnlessPrivate();
      }
      if (isNew || (!lastTrouble.isEmpty() && nextTry.hasPassed())) {
        nextTry = Deadline.after(RETRY);
        follow(ClusterFile.read(file));
      }
    } catch (ClusterFile.Invalid | NewerFormat | IOException | UncheckedIOException e) {
      String trouble =
          e instanceof IOException ? "cannot read " + file : String.valueOf(e.getMessage());
      if (!trouble.equals(lastTrouble)) {
        LOG.warn("Keeping the earlier cluster file: {}", trouble);
      }
      lastTrouble = trouble;
    }
  }

  private void follow(ClusterConfig next) {
    fence.check(next);
    if (!next.equals(followed)) {
      host.checkFits(next);
      host.follow(next);
      fence.follow(next);
      followed = next;
      LOG.info("Following a new version of {}", file);
    }
    lastTrouble = "";
  }

  private void warnUnlessPrivate() throws IOException {
    if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
      LOG.warn("{} holds secrets, and other users have access to it; chmod 600 it", file);
    }
  }
}
