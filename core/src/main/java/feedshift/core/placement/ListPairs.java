package feedshift.core.placement;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Places the spare list copies. Neighbours in the cluster file form pairs, and each may hold a
 * spare copy of the other's shards. {@code deploy} writes the list nodes of different zones in
 * turn, so a pair spans two zones. See journal/spare-list-copies.md.
 */
public final class ListPairs {
  public static final int NOBODY = -1;

  /** With an odd number of nodes, the first three form a ring. They are in the most zones. */
  private static final int RING = 3;

  private ListPairs() {}

  /** The node for a shard's spare copy, or {@link #NOBODY}. A shard with two copies needs none. */
  public static int spareNode(Layout layout, Dc dc, int shard) {
    return layout.hasSpareListCopies() ? partnerNode(layout, dc, shard) : NOBODY;
  }

  /** The same whatever this node's {@code list_copies} says, since control's may differ. */
  public static int partnerNode(Layout layout, Dc dc, int shard) {
    int[] own = layout.listNodes(dc, shard);
    int[] nodes = layout.storeNodes(dc, Role.LIST, layout.sharding().kindOf(shard));
    return own.length != 1 || nodes.length < 2
        ? NOBODY
        : nodes[partnerOf(Arrays.binarySearch(nodes, own[0]), nodes.length)];
  }

  /**
   * An order in which pairs span two zones, as far as the zones' sizes allow. The zones take turns,
   * which leaves the largest one's last nodes side by side. Those change places with earlier ones.
   */
  public static <T> List<T> arrange(List<T> nodes, Function<T, ? extends @Nullable Object> zoneOf) {
    List<T> order = new ArrayList<>(Zones.inTurn(nodes, zoneOf));
    for (int pair = order.size() - 2; pair > 0; pair -= 2) {
      Object zone = zoneOf.apply(order.get(pair));
      IntPredicate isInZone = place -> Objects.equals(zone, zoneOf.apply(order.get(place)));
      for (int other = pair - 1;
          other >= 0 && isInZone.test(pair) && isInZone.test(pair + 1);
          other--) {
        int partner = partnerOf(other, order.size());
        if (!isInZone.test(other)
            && !isInZone.test(partner)
            && partnerOf(partner, order.size()) == other) {
          Collections.swap(order, other, pair);
        }
      }
    }
    return order;
  }

  private static int partnerOf(int place, int count) {
    int inRing = count % 2 == 0 ? 0 : RING;
    return place < inRing ? (place + 1) % RING : inRing + ((place - inRing) ^ 1);
  }
}
