package feedshift.store.ship;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Chooses the sibling to borrow from. They take turns, and one that has failed comes last. */
final class Siblings {
  private static final int MOST_TRIES_EACH = 2;

  /** How often one shard has begun to get each sibling's files. */
  static final class Tries {
    private final Map<Integer, Integer> byNode = new HashMap<>();

    void count(int node) {
      byNode.merge(node, 1, Integer::sum);
    }

    private int of(int node) {
      return byNode.getOrDefault(node, 0);
    }
  }

  private final Layout layout;
  private final int self;
  private final Map<Integer, Long> askedInTurn = new HashMap<>();
  private final Map<Integer, Long> failedInTurn = new HashMap<>();
  private long turn;

  Siblings(Layout layout, int self) {
    this.layout = layout;
    this.self = self;
  }

  /** A node with a verified row copy, unless all of them have had their tries. */
  Optional<Integer> best(ShardPlan plan, Tries tries) {
    return Arrays.stream(plan.holders())
        .filter(node -> node != self && !plan.bars(node) && tries.of(node) < MOST_TRIES_EACH)
        .filter(node -> layout.knows(node) && layout.node(node).roles().contains(Role.ROW))
        .boxed()
        .min(
            Comparator.<Integer>comparingLong(node -> failedInTurn.getOrDefault(node, 0L))
                .thenComparingInt(tries::of)
                .thenComparingLong(node -> askedInTurn.getOrDefault(node, 0L)));
  }

  void asked(int node) {
    askedInTurn.put(node, ++turn);
    failedInTurn.remove(node);
  }

  void failed(int node) {
    failedInTurn.put(node, turn);
  }
}
