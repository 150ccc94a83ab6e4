package feedshift.simulation;

import feedshift.core.config.Dc;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** What a procedure keeps down, cut or out of service, so that the end of a fault leaves it so. */
final class Absences {
  private final Cluster cluster;
  private final Set<Integer> stoppedForGood = new TreeSet<>();
  private final Set<Dc> away = EnumSet.noneOf(Dc.class);
  private IntPredicate isDead = _ -> false;
  private boolean isLinkCut;

  Absences(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Nothing is expected of a data center from now until it {@link #returns}. */
  void leaves(Dc dc) {
    away.add(dc);
  }

  void returns(Dc dc) {
    away.remove(dc);
  }

  List<Dc> inService() {
    return cluster.layout.config().dcs().stream().filter(dc -> !away.contains(dc)).toList();
  }

  boolean isInService(Dc dc) {
    return inService().contains(dc);
  }

  IntStream nodesInService() {
    return Arrays.stream(cluster.all())
        .filter(node -> !away.contains(cluster.layout.node(node).dc()) && !isKeptDown(node));
  }

  /** Kills these nodes, and lets none of them start until {@link #revive}. */
  void keepDown(IntPredicate nodes) {
    isDead = nodes;
    cluster.kill(Arrays.stream(cluster.all()).filter(nodes).toArray());
  }

  void revive() {
    int[] nodes = Arrays.stream(cluster.all()).filter(isDead).toArray();
    isDead = _ -> false;
    cluster.start(nodes);
  }

  void stopForGood(int node) {
    cluster.diary.note("stop " + cluster.name(node) + " for good");
    stoppedForGood.add(node);
    cluster.kill(node);
  }

  boolean isKeptDown(int node) {
    return stoppedForGood.contains(node) || isDead.test(node);
  }

  void cutLink() {
    cluster.diary.note("the link is cut");
    isLinkCut = true;
    restoreCut();
  }

  void healLink() {
    if (isLinkCut) {
      cluster.diary.note("the link is back");
      isLinkCut = false;
      cluster.world.heal();
    }
  }

  /** Call after healing any link, or adding a node. */
  void restoreCut() {
    if (isLinkCut) {
      cluster.cutLink();
    }
  }
}
