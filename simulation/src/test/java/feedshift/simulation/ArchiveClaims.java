package feedshift.simulation;

import feedshift.core.api.ArchiveApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs {@code archive claim} when a purge asks for it. It does not while the process that drew the
 * last key still runs, since the cluster cannot have lost that key, and must pass it on unaided.
 */
final class ArchiveClaims {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** One run of a log node. */
  private record Holder(int node, Host process) {}

  private final Cluster cluster;
  private final Map<Integer, Host> processes = new HashMap<>();
  private final Map<Dc, Holder> holders = new EnumMap<>(Dc.class);
  private boolean isForbidden;

  ArchiveClaims(Cluster cluster) {
    this.cluster = cluster;
  }

  void noteStart(Host process) {
    processes.put(process.node(), process);
  }

  /** Call it once a new cluster is ready. */
  void noteFounders() {
    for (Dc dc : cluster.layout.config().dcs()) {
      boolean hasKey = cluster.archive.keys().stream().anyMatch(it -> it.endsWith("owners/" + dc));
      if (hasKey) {
        int first = cluster.layout.logReplicas(dc, 0)[0];
        holders.put(dc, new Holder(first, processes.get(first)));
      }
    }
  }

  /** From now on, a purge that asks for a claim gets none. */
  void forbid() {
    isForbidden = true;
  }

  void claimIfAskedBy(String purgeStatus, Dc dc) {
    Holder holder = holders.get(dc);
    boolean isHeld =
        holder != null
            && cluster.world.isUp(holder.node)
            && holder.process.equals(processes.get(holder.node));
    if (!isForbidden && !isHeld && purgeStatus.contains("archive claim --dc " + dc)) {
      claim(dc);
    }
  }

  /** Asks one log node after another, as the command does. */
  void claim(Dc dc) {
    cluster.diary.note("claim the archive of the " + dc);
    cluster.diary.count("archives claimed", 1);
    int[] logs = cluster.nodes(dc, Role.LOG);
    holders.remove(dc);
    ask(dc, logs, 0);
    cluster.await(
        () -> holders.containsKey(dc), Duration.ofMinutes(1), () -> "no log node takes the claim");
  }

  private void ask(Dc dc, int[] logs, int turn) {
    int node = logs[turn % logs.length];
    Host process = processes.get(node);
    cluster.clients.call(
        node,
        ArchiveApi.CLAIM,
        Method.NONE,
        TIMEOUT,
        _ -> holders.put(dc, new Holder(node, process)),
        _ -> cluster.world.after(Duration.ofMillis(100), () -> ask(dc, logs, turn + 1)));
  }
}
