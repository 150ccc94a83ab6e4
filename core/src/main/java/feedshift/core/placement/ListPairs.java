package feedshift.core.placement;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.Arrays;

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
    if (!layout.hasSpareListCopies()) {
      return NOBODY;
    }
    int[] own = layout.listNodes(dc, shard);
    int[] nodes = layout.storeNodes(dc, Role.LIST, layout.sharding().kindOf(shard));
    return own.length != 1 || nodes.length < 2
        ? NOBODY
        : nodes[partnerOf(Arrays.binarySearch(nodes, own[0]), nodes.length)];
  }

  private static int partnerOf(int place, int count) {
    int inRing = count % 2 == 0 ? 0 : RING;
    return place < inRing ? (place + 1) % RING : inRing + ((place - inRing) ^ 1);
  }
}
