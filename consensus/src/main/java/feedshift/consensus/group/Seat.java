package feedshift.consensus.group;

import feedshift.runtime.ForwardingLoop;
import feedshift.runtime.Loop;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A replica's place in its group. Raft's members never change: they are the seats, each known by
 * the number of the node that founded it. Only calls go by who holds a seat now. A replica whose
 * node does not hold its seat yet is a <em>learner</em>, which copies the holder's log outside
 * Raft.
 *
 * @param founders the preferred leader's comes first
 * @param holders in the same order. Its elements change when a seat moves
 * @param place this seat's place in both arrays
 * @param handOverTo what gives this seat to a node, or null unless that node should have it next
 */
public record Seat(
    int[] founders, int[] holders, int place, IntFunction<@Nullable Runnable> handOverTo) {
  /** In a call, it stands for the node that holds this seat. */
  public static final int HOLDER = -2;

  public static final int NOT_A_PEER = -1;

  /** A node's seat in a group whose seats never move. */
  public static Seat fixed(int[] members, int node) {
    int[] nodes = members.clone();
    return new Seat(nodes, nodes, Arrays.stream(nodes).boxed().toList().indexOf(node), _ -> null);
  }

  /** The node that holds a member's seat. Any other number stays as it is. */
  public int nodeOf(int member) {
    for (int seat = 0; seat < founders.length; seat++) {
      if (founders[seat] == member) {
        return holders[seat];
      }
    }
    return member == HOLDER ? holders[place] : member;
  }

  /** The other member whose seat a node holds, or {@link #NOT_A_PEER}. */
  public int peerOn(int node) {
    for (int seat = 0; seat < holders.length; seat++) {
      if (holders[seat] == node && seat != place) {
        return founders[seat];
      }
    }
    return NOT_A_PEER;
  }

  /** A view of a loop on which calls to a member reach the node that holds its seat. */
  public Loop routing(Loop loop) {
    return new ForwardingLoop(loop) {
      @Override
      protected int target(int member) {
        return nodeOf(member);
      }
    };
  }
}
