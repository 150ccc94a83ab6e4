package feedshift.consensus.group;

import java.util.function.IntPredicate;

/**
 * What a node knows of the machines that it and its peers are on.
 *
 * @param own the id of this node's machine, which is made of its address and its incarnation
 * @param hasPredecessor whether a node was on another machine before, which may still run
 */
public record MachineHistory(long own, IntPredicate hasPredecessor) {
  public static final MachineHistory NONE = new MachineHistory(0, _ -> false);
}
