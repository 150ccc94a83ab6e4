package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;

/**
 * Takes the manual step of docs/archive.md, in the one case of a story that needs it. Old disks
 * that renew the claims of a lone side leave its newest disks looking like a copy.
 */
final class LostClaims {
  private static final int WITNESSES = 2;

  private final Cluster cluster;
  private final Map<Integer, String> ofNewestDisks = new HashMap<>();
  private final Map<Integer, String> ofOldDisks = new HashMap<>();
  private final Set<Dc> deletable = EnumSet.noneOf(Dc.class);

  LostClaims(Cluster cluster) {
    this.cluster = cluster;
  }

  void beforeOldDisks(int[] nodes) {
    Arrays.stream(nodes).forEach(node -> ofNewestDisks.put(node, claimOf(node)));
  }

  void afterOldDisk(int node) {
    String claim = claimOf(node);
    if (!claim.equals(ofNewestDisks.get(node))
        && !cluster.absences.isInService(cluster.layout.node(node).dc().other())) {
      ofOldDisks.put(node, claim);
    }
  }

  /** Each side may need the step once, since new owners are no witnesses for the other. */
  void deleteIfAskedBy(String purgeStatus, Dc dc) {
    String folder = "/claims-of-" + dc + "/";
    if (!purgeStatus.contains(folder)) {
      return;
    }
    if (cluster.absences.inService().stream().anyMatch(this::hasLostItsWitnesses)) {
      ofOldDisks.clear();
      deletable.addAll(EnumSet.allOf(Dc.class));
    }
    if (deletable.remove(dc)) {
      cluster.diary.note("delete the claims of the " + dc);
      cluster.diary.count("claims deleted after old disks", 1);
      cluster.archive.keys().stream()
          .filter(key -> key.contains(folder))
          .forEach(cluster.archive::delete);
    }
  }

  private boolean hasLostItsWitnesses(Dc dc) {
    int[] running =
        Arrays.stream(cluster.nodes(dc, Role.LOG))
            .filter(node -> !cluster.absences.isKeptDown(node))
            .toArray();
    long lost = Arrays.stream(running).filter(it -> claimOf(it).equals(ofOldDisks.get(it))).count();
    return lost > 0 && running.length - lost < WITNESSES;
  }

  private String claimOf(int node) {
    String name = "/claims-of-" + cluster.layout.node(node).dc() + "/" + cluster.name(node);
    return cluster.archive.keys().stream()
        .filter(key -> key.endsWith(name))
        .map(key -> HexFormat.of().formatHex(cluster.archive.object(key)))
        .findAny()
        .orElse("");
  }
}
