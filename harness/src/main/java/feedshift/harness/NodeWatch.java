package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Samples every node through a round, for its peak use and to notice when it goes down. */
final class NodeWatch implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** One node's use over the intervals in which it was up. */
  private static final class Use {
    double seconds;
    double cpuSeconds;
    double messages;
    double peakCores;
    double peakMessagesPerS;
    double peakResidentMb;
  }

  private final Rig rig;
  private final Map<String, Use> uses = new HashMap<>();
  private final Set<String> stoppedOnPurpose = new TreeSet<>();
  private final Set<String> lost = new TreeSet<>();
  private Usage last = new Usage(System.nanoTime(), Map.of());
  private volatile boolean closed;

  NodeWatch(Rig rig) {
    this.rig = rig;
  }

  void start() {
    Admin admin = new Admin(rig);
    Thread.ofPlatform()
        .daemon()
        .name("node-watch")
        .start(() -> {
          while (!closed) {
            add(Usage.read(admin));
            Threads.sleep(INTERVAL);
          }
        });
  }

  synchronized void expectToStop(String node) {
    stoppedOnPurpose.add(node);
  }

  synchronized void expectToRun(String node) {
    stoppedOnPurpose.remove(node);
  }

  /** The nodes that were seen down, though the run did not stop them. */
  synchronized List<String> lost() {
    return List.copyOf(lost);
  }

  /** What one node used, for each set of roles that share a process. */
  synchronized ObjectNode byRoles() {
    Map<String, List<Use>> groups = new TreeMap<>();
    for (ClusterFile.Node node : rig.cluster().nodes()) {
      Use use = uses.get(node.name());
      if (use != null) {
        groups.computeIfAbsent(String.join("+", node.roles()), _ -> new ArrayList<>()).add(use);
      }
    }
    ObjectNode all = Json.MAPPER.createObjectNode();
    groups.forEach((roles, nodes) ->
        all.putObject(roles)
            .put("nodes", nodes.size())
            .put("peak_resident_mb", most(nodes, use -> use.peakResidentMb))
            .put("mean_cores", perSecond(nodes, use -> use.cpuSeconds))
            .put("peak_cores", most(nodes, use -> use.peakCores))
            .put("mean_messages_per_s", perSecond(nodes, use -> use.messages))
            .put("peak_messages_per_s", most(nodes, use -> use.peakMessagesPerS)));
    return all;
  }

  @Override
  public void close() {
    closed = true;
  }

  synchronized void add(Usage now) {
    double seconds = (now.nanos() - last.nanos()) / 1e9;
    now.nodes()
        .forEach((name, node) -> {
          if (!Usage.isUp(node)) {
            if (!stoppedOnPurpose.contains(name) && lost.add(name)) {
              rig.progress().say(name + " is down");
            }
            return;
          }
          Use use = uses.computeIfAbsent(name, _ -> new Use());
          use.peakResidentMb =
              Math.max(use.peakResidentMb, node.path("resident_bytes").asDouble(0) / 1e6);
          JsonNode then = last.nodes().get(name);
          if (then != null && Usage.isUp(then)) {
            double cpuSeconds = Usage.rise(then, node, "cpu_ms") / 1000;
            double messages = Usage.rise(then, node, "messages");
            use.seconds += seconds;
            use.cpuSeconds += cpuSeconds;
            use.messages += messages;
            use.peakCores = Math.max(use.peakCores, cpuSeconds / seconds);
            use.peakMessagesPerS = Math.max(use.peakMessagesPerS, messages / seconds);
          }
        });
    last = now;
  }

  private static double most(List<Use> nodes, ToDoubleFunction<Use> figure) {
    return Report.round(nodes.stream().mapToDouble(figure).max().orElse(0));
  }

  private static double perSecond(List<Use> nodes, ToDoubleFunction<Use> total) {
    double seconds = nodes.stream().mapToDouble(use -> use.seconds).sum();
    return seconds == 0 ? 0 : Report.round(nodes.stream().mapToDouble(total).sum() / seconds);
  }
}
