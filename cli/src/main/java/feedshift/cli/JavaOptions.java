package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterConfig.Node;
import feedshift.core.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The JVM options for a node. The launcher asks for them before it starts one. */
@Command(name = "java-options", hidden = true)
final class JavaOptions implements Runnable {
  /** Below this much heap and cache, the serial collector's pauses are short and it is leanest. */
  private static final int PAUSE_FREE_MB = 512;

  private static final int USUAL_HEAP_PERCENT = 85;

  /** A list node's heap is mostly live data, and a collector that is short of room never rests. */
  private static final int LIST_HEAP_PERCENT = 95;

  @Mixin NodeCommand.Flags flags = new NodeCommand.Flags();

  static List<String> of(Node node) {
    // A cache that is sized by the machine is about as large as the heap, or larger.
    int cacheMb = node.hasCache() ? Objects.requireNonNullElse(node.cacheMb(), node.heapMb()) : 0;
    return of(node.heapMb(), cacheMb, node.cores(), node.roles());
  }

  static List<String> of(int heapMb, int cacheMb, int cores, List<Role> roles) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapMb + "m",
                "-XX:ActiveProcessorCount=" + cores,
                "-XX:+ExitOnOutOfMemoryError",
                // The counters' mapped file can stall a safepoint behind a busy disk.
                "-XX:+PerfDisableSharedMem"));
    if (heapMb + cacheMb >= PAUSE_FREE_MB) {
      options.addAll(List.of("-XX:+UseZGC", "-XX:-ZUncommit"));
      // The node sets the priority of its compiler threads once, as it starts.
      options.add("-XX:-UseDynamicNumberOfCompilerThreads");
      // A quiet node lets its heap fill, and then stalls in a move's first burst of work.
      int usual = roles.contains(Role.LIST) ? LIST_HEAP_PERCENT : USUAL_HEAP_PERCENT;
      options.add("-XX:SoftMaxHeapSize=" + heapMb * usual / 100 + "m");
    } else {
      // Many small nodes share a few cores, which the optimizing compiler would take for minutes.
      options.addAll(
          List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms" + heapMb / 3 + "m"));
      if (roles.contains(Role.LIST) || roles.contains(Role.ROW)) {
        // A store's data must fit the old generation, or every collection is a full one.
        options.add("-XX:NewRatio=7");
      }
    }
    return options;
  }

  @Override
  public void run() {
    ClusterConfig config = flags.target.read();
    Node node = config.nodes().get(Target.nodeNumber(config, flags.name));
    System.out.println(String.join(" ", of(node)));
  }
}
