package feedshift.gateway.hot;

import feedshift.core.api.HotSetApi;
import feedshift.core.api.HotSetApi.SetState;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.Countdown;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what to fill a set from, once it has started in mid-history. The best source is another
 * gateway's set that has all keys. If there is none, the first gateway that may do so replays the
 * log, and the others copy from it. Failing that, a fuller set without all keys will do.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SOON = Duration.ofSeconds(1);
  private static final Duration LATER = Duration.ofSeconds(30);

  private final GatewayNode node;
  private final Loop loop;
  private final Contents contents;
  private final Supplier<SetState> ownState;
  private final Runnable replay;
  private @Nullable SiblingCopy copy;
  private boolean isCancelled;

  WarmUp(
      GatewayNode node,
      Loop loop,
      Contents contents,
      Supplier<SetState> ownState,
      Runnable replay) {
    this.node = node;
    this.loop = loop;
    this.contents = contents;
    this.ownState = ownState;
    this.replay = replay;
    loop.execute(this::askSiblings);
  }

  boolean isCopying() {
    return copy != null;
  }

  void cancel() {
    isCancelled = true;
    if (copy != null) {
      copy.cancel();
    }
  }

  private void askSiblings() {
    if (isCancelled) {
      return;
    }
    int[] siblings =
        Arrays.stream(node.layout().nodes(node.dc(), Role.GATEWAY))
            .filter(gateway -> gateway != node.host().node())
            .toArray();
    SortedMap<Integer, SetState> states = new TreeMap<>();
    Runnable answered = new Countdown(siblings.length + 1, () -> choose(states));
    for (int sibling : siblings) {
      loop.call(
          sibling,
          HotSetApi.STATE,
          Method.NONE,
          TIMEOUT,
          state -> {
            states.put(sibling, state);
            answered.run();
          },
          _ -> answered.run());
    }
    answered.run();
  }

  private void choose(SortedMap<Integer, SetState> states) {
    if (isCancelled) {
      return;
    }
    SetState own = ownState.get();
    states.values().removeIf(state -> state.era() != own.era());
    List<Integer> whole = those(states, state -> state.hasAllKeys() && !state.isWarming());
    List<Integer> fuller =
        those(states, state -> !state.isWarming() && state.items() > 2 * own.items());
    if (!whole.isEmpty()) {
      copyFrom(whole, true);
    } else if (!those(states, SetState::hasAllKeys).isEmpty()
        || !those(states.headMap(node.host().node()), SetState::mayReplay).isEmpty()) {
      loop.schedule(SOON, this::askSiblings);
    } else if (own.mayReplay()) {
      replay.run();
    } else if (!fuller.isEmpty()) {
      copyFrom(fuller, false);
    } else {
      loop.schedule(LATER, this::askSiblings);
    }
  }

  private static List<Integer> those(Map<Integer, SetState> states, Predicate<SetState> test) {
    return states.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void copyFrom(List<Integer> siblings, boolean takesFilter) {
    int sibling = siblings.get(loop.random().nextInt(siblings.size()));
    copy =
        new SiblingCopy(
            node,
            loop,
            contents,
            sibling,
            takesFilter,
            isWhole -> {
              copy = null;
              if (isWhole) {
                LOG.info("Copied the hot set of {}", node.layout().nameOf(sibling));
              }
              if (!isWhole || !takesFilter) {
                loop.schedule(isWhole ? LATER : SOON, this::askSiblings);
              }
            });
  }
}
