package feedshift.gateway.routing;

import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What each of a data center's hubs does, as one node sees it. The first few read the visible cut,
 * and the next two sample the logs. The others merge appends, in groups that share the partitions,
 * so that a hub talks to few leaders and a leader to few hubs. With very few hubs, each does
 * everything. The zones take turns, and each job has neighbours, so that no zone has a job alone.
 */
public final class Hubs {
  private static final int LEAST_TO_SPECIALIZE = 8;
  private static final int MOST_FOR_CUTS = 12;
  private static final double SHARE_FOR_CUTS = 0.3;
  private static final int PARTITIONS_IN_A_GROUP = 6;

  private final int[] forCuts;
  private final int[] forSamples;
  private final int[] forAppends;
  private final int groups;

  /** This node's place among the gateways, which spreads them evenly over the hubs. */
  private final int rank;

  public Hubs(Layout layout, int node) {
    List<Integer> all =
        IntStream.of(layout.nodes(layout.node(node).dc(), Role.HUB)).boxed().toList();
    int[] hubs = Zones.inTurn(all, layout::zoneOf).stream().mapToInt(hub -> hub).toArray();
    int first = Math.clamp(Math.round(SHARE_FOR_CUTS * hubs.length), 2, MOST_FOR_CUTS);
    boolean specialize = hubs.length >= LEAST_TO_SPECIALIZE;
    forCuts = specialize ? Arrays.copyOf(hubs, first) : hubs;
    forSamples = specialize ? Arrays.copyOfRange(hubs, first, first + Layout.LEAST_HUBS) : hubs;
    forAppends =
        specialize ? Arrays.copyOfRange(hubs, first + Layout.LEAST_HUBS, hubs.length) : hubs;
    groups =
        Math.min(Math.ceilDiv(layout.partitions(), PARTITIONS_IN_A_GROUP), forAppends.length / 2);
    rank =
        Math.max(0, Arrays.binarySearch(layout.nodes(layout.node(node).dc(), Role.GATEWAY), node));
  }

  /** The hubs that read the visible cut, this node's own first. */
  public int[] forCuts() {
    return ownFirst(forCuts);
  }

  /** The hubs that sample the logs, this node's own first. */
  public int[] forSamples() {
    return ownFirst(forSamples);
  }

  /** How many groups merge appends. Partition p belongs to group p modulo this. */
  public int groups() {
    return groups;
  }

  /** A group's hubs, this node's own first. */
  public int[] forAppends(int group) {
    return ownFirst(
        Arrays.copyOfRange(
            forAppends,
            group * forAppends.length / groups,
            (group + 1) * forAppends.length / groups));
  }

  private int[] ownFirst(int[] hubs) {
    return IntStream.range(rank, rank + hubs.length).map(i -> hubs[i % hubs.length]).toArray();
  }
}
