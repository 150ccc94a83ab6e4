package feedshift.control.ledger;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a shard's row copies are, and where they are meant to be.
 *
 * @param nodes the node of each row copy. The first as many as {@code target} has are
 *     <em>seated</em>: gateways read from them. Any others are on their way in or out
 * @param target the nodes that should end up seated, in order
 */
public record ReplicaAssignment(List<Integer> nodes, List<Integer> target) {
  /** Until the first leader has recorded the placement that the cluster starts with. */
  public static final ReplicaAssignment NONE = new ReplicaAssignment(List.of(), List.of());

  public static ReplicaAssignment at(List<Integer> nodes) {
    return new ReplicaAssignment(nodes, nodes);
  }

  /** Where the cluster file puts a shard of the layout's row store. */
  public static ReplicaAssignment first(Layout layout, Dc dc, int shard) {
    return at(IntStream.of(layout.rowNodes(dc, shard)).boxed().toList());
  }

  /** With another target. If that has more seats, nodes that hold nothing yet fill them. */
  public ReplicaAssignment aimedAt(List<Integer> next) {
    return new ReplicaAssignment(
        union(nodes, next).stream().limit(Math.max(nodes.size(), next.size())).toList(), next);
  }

  public static List<Integer> union(List<Integer> first, List<Integer> then) {
    return Stream.concat(first.stream(), then.stream()).distinct().toList();
  }

  public boolean isSettled() {
    return nodes.equals(target);
  }

  public List<Integer> seated() {
    return nodes.subList(0, target.size());
  }

  /** The copies, as in {@link Shard}, on those of some nodes that have one. */
  public long copiesOn(List<Integer> some) {
    return some.stream().filter(nodes::contains).mapToLong(node -> 2L << nodes.indexOf(node)).sum();
  }

  /** The nodes of the row copies in a set. */
  public List<Integer> nodesOf(long copies) {
    return Shard.each(copies & Shard.ROWS).mapToObj(copy -> nodes.get(copy - 1)).toList();
  }
}
