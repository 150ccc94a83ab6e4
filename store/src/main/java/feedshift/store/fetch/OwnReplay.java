package feedshift.store.fetch;

import feedshift.core.api.LogApi.ChangesQuery;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How far a relay's own replay is, and so which chunks it takes on for the circle. It gives each
 * chunk one answer, since all who ask must end up at the same relay.
 */
final class OwnReplay {
  /** With so many chunks {@link #ahead}, a node trails by about a second. */
  private static final int MOST_AHEAD = 16;

  /** A call of the replay. */
  record Ask(ChangesQuery query, BooleanSupplier isWanted) {}

  /** For each partition, what the replay has asked for last. */
  private final @Nullable Ask[] last;

  /** The chunks that the replay has asked for, and still lacks. */
  private final Map<ChunkStart, Ask> open = new HashMap<>();

  /**
   * The chunks that others have asked this node for first, and that the replay has yet to reach.
   * Were those counted that other relays pass on, each refusal would bring more of them about.
   */
  private final Set<ChunkStart> ahead = new HashSet<>();

  /** The chunks that it has refused, until the replay has them. */
  private final Set<ChunkStart> passedOn = new HashSet<>();

  OwnReplay(int partitions) {
    last = new Ask[partitions];
  }

  /** Notes a call of the replay, which is open until it has {@link #ended}. */
  void began(Ask ask) {
    ChangesQuery query = ask.query();
    last[query.partition()] = ask;
    open.put(ChunkStart.of(query), ask);
    ahead.removeIf(it -> it.partition() == query.partition() && query.from().holds(it.from()));
  }

  void ended(Ask ask) {
    open.remove(ChunkStart.of(ask.query()), ask);
    passedOn.remove(ChunkStart.of(ask.query()));
  }

  /**
   * The call that would fetch a chunk for the replay, or null if another node is to relay it.
   *
   * @param isAskedFirst whether this node is the first in the chunk's order
   * @param isStuck whether the log keeps this node waiting, as it may do to no other
   */
  @Nullable Ask takeOn(ChunkStart start, boolean isAskedFirst, boolean isStuck) {
    if (passedOn.contains(start)) {
      return null;
    }
    Ask ask = open.containsKey(start) ? open.get(start) : last[start.partition()];
    if (ask == null || !ask.isWanted().getAsBoolean()) {
      return null;
    }
    ChangesQuery query = ask.query();
    if (open.containsKey(start)) {
      return ask;
    }
    if (query.from().holds(start.from())
        || !query.to().holds(start.from())
        || query.to().equals(start.from())) {
      return null;
    }
    if (isAskedFirst) {
      ahead.add(start);
    }
    if (ahead.size() > MOST_AHEAD || isStuck) {
      passedOn.add(start);
      return null;
    }
    return new Ask(query.startingAt(start.from()), ask.isWanted());
  }

  /** Forgets a replay that has ended or is paused. */
  void forget() {
    Arrays.fill(last, null);
    ahead.clear();
    passedOn.clear();
  }
}
