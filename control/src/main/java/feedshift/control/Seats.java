package feedshift.control;

import java.util.List;

/**
 * Where a shard's row copies are, and where they are meant to be.
 *
 * @param nodes the node of each row copy. The first as many as {@code target} has are
 *     <em>seated</em>: gateways read from them. Any others are on their way in or out
 * @param target the nodes that should end up seated, in order
 */
public record Seats(List<Integer> nodes, List<Integer> target) {
  /** Until the first leader has recorded the placement that the cluster starts with. */
  static final Seats NONE = new Seats(List.of(), List.of());

  static Seats at(List<Integer> nodes) {
    return new Seats(nodes, nodes);
  }

  boolean isSettled() {
    return nodes.equals(target);
  }

  List<Integer> seated() {
    return nodes.subList(0, target.size());
  }

  /** The copies, as in {@link Shard}, on those of some nodes that have one. */
  int copiesOn(List<Integer> some) {
    return some.stream().filter(nodes::contains).mapToInt(node -> 2 << nodes.indexOf(node)).sum();
  }

  /** The nodes of the row copies in a set. */
  List<Integer> nodesOf(int copies) {
    return Shard.each(copies & Shard.ROWS).mapToObj(copy -> nodes.get(copy - 1)).toList();
  }
}
