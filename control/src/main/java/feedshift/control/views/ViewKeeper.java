package feedshift.control.views;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Shard;
import feedshift.control.verify.Verifier;
import feedshift.core.api.ControlApi;
import feedshift.core.api.ViewApi;
import feedshift.core.api.ViewApi.Edition;
import feedshift.core.api.ViewApi.Phase;
import feedshift.core.api.ViewApi.State;
import feedshift.core.api.ViewApi.States;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.core.config.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the optional views through their phases, during one term of leadership. None goes back.
 *
 * <pre>
 * OFF       -> SERVING    the cluster file names it, and the data center has made no cut yet
 * OFF       -> BUILDING   a command or the cluster file names it
 * BUILDING  -> VERIFYING  it keeps up on every node that holds a copy, other than a witness
 * VERIFYING -> SERVING    a verification has covered it in every row copy that had passed one
 * </pre>
 *
 * <p>From VERIFYING on, a store node reports a view as a part of each copy. So the move and its
 * verification need no rule for views, and nothing is left to do here for one that serves.
 *
 * <p>A view that serves without a key gets a keyed edition, which goes through the same phases
 * beside it. The record in which that one serves drops the other, so no read finds neither.
 */
public final class ViewKeeper {
  /** What a view waits for, and whether that takes an operator. */
  private record Wait(String detail, boolean isBlocked) {
    static final Wait NONE = new Wait("", false);
  }

  /**
   * The store that serves, in one round of decisions.
   *
   * @param shards as the next record has them so far
   * @param verify has that record ask for a shard's verification
   * @param isAlone false while a second move has copies in another row store
   */
  public record Store(
      StoreNodeTracker fleet,
      Verifier verifier,
      Shard[] shards,
      IntConsumer verify,
      boolean isAlone) {}

  private final Layout layout;
  private final ControlState ledger;

  /** By node, its last word on the views that do not serve yet. */
  private final Map<Integer, List<ViewApi.Build>> builds = new TreeMap<>();

  /** The nodes that have copies. Any other has nothing to build, and so no progress. */
  private final BitSet holders = new BitSet();

  private final Map<View, Wait> waits = new EnumMap<>(View.class);

  public ViewKeeper(Layout layout, ControlState ledger) {
    this.layout = layout;
    this.ledger = ledger;
  }

  /** It has a key, unless a node of 0.9.3 may be running, which would ignore that. */
  public static Edition newEdition(Layout layout, View view, long salt) {
    return layout.isAtLeast(ClusterVersion.V0_10_0)
        ? Edition.drawn(view, salt)
        : new Edition(view, 0);
  }

  public void heard(int node, ControlApi.StoreReport report) {
    builds.compute(node, (_, _) -> report.builds());
    holders.set(node, !report.copies().isEmpty());
  }

  /** Whether store nodes are replaying the log for a view, which must leave room for requests. */
  public boolean isBuilding() {
    return recorded().stream().anyMatch(state -> state.phase() == Phase.BUILDING);
  }

  /** Whether a view is in the digests, and does not serve yet. */
  public boolean isVerifying() {
    return recorded().stream().anyMatch(state -> state.phase() == Phase.VERIFYING);
  }

  /** Whether a copy is whole only with some view. */
  public boolean areInCopies() {
    return recorded().stream().anyMatch(state -> state.phase().isPartOfCopies());
  }

  private List<State> recorded() {
    States states = ledger.views();
    return states == null ? List.of() : states.enabled();
  }

  /** The editions of a view: none, one, or one that serves and the one that is to replace it. */
  private List<State> recorded(View view) {
    return recorded().stream().filter(state -> state.view() == view).toList();
  }

  /** The states for the next record, or null if they stay as they are. */
  public @Nullable States step(Collection<View> wanted, Store store) {
    List<State> next = new ArrayList<>();
    // Two editions take twice the room, so the views are rebuilt one after the other.
    boolean mayRebuild =
        layout.isAtLeast(ClusterVersion.V0_10_0)
            && store.isAlone
            && Arrays.stream(View.values()).allMatch(view -> recorded(view).size() < 2);
    for (View view : View.values()) {
      List<State> editions = recorded(view);
      if (editions.isEmpty()) {
        if (wanted.contains(view)) {
          next.add(begin(view));
        }
      } else if (mayRebuild
          && editions.getFirst().phase() == Phase.SERVING
          && editions.getFirst().key() == 0) {
        mayRebuild = false;
        next.add(editions.getFirst());
        next.add(new State(newEdition(layout, view, ledger.version()), Phase.BUILDING, 0));
      } else {
        State stepped = step(editions.getLast(), editions.size() > 1, store);
        if (editions.size() > 1 && stepped.phase() != Phase.SERVING) {
          next.add(editions.getFirst());
        }
        next.add(stepped);
      }
    }
    return next.equals(recorded()) ? null : new States(next);
  }

  private State begin(View view) {
    Edition edition = newEdition(layout, view, ledger.version());
    return ledger.newest().number() == 0
        ? State.fromTheStart(edition)
        : new State(edition, Phase.BUILDING, 0);
  }

  private State step(State state, boolean replacesAnother, Store store) {
    Wait wait = state.phase() == Phase.SERVING ? Wait.NONE : await(state, store);
    if (wait.equals(Wait.NONE) && replacesAnother && state.phase() == Phase.VERIFYING) {
      wait = awaitDigests(store);
    }
    waits.put(state.view(), wait);
    if (!wait.equals(Wait.NONE)) {
      return state;
    }
    // An earlier plan may have named the next cut for a digest, but no later one.
    return state.phase() == Phase.BUILDING
        ? new State(state.edition(), Phase.VERIFYING, ledger.newest().number() + 2)
        : new State(state.edition(), Phase.SERVING, state.firstCut());
  }

  /** Nodes drop an edition at different moments, so digests that are under way would differ. */
  private static Wait awaitDigests(Store store) {
    return Arrays.stream(store.shards).anyMatch(it -> it.check().wanted() && it.check().cut() > 0)
        ? new Wait("waiting for a verification to end", false)
        : Wait.NONE;
  }

  private Wait await(State state, Store store) {
    if (!store.isAlone) {
      return new Wait(
          "waiting for the move to another row store to be finished or rolled back", true);
    }
    Wait wait = Wait.NONE;
    for (int number = 0; number < store.shards.length; number++) {
      Wait ofShard = awaitBuilds(state.edition(), store, number);
      if (ofShard.equals(Wait.NONE) && state.phase() == Phase.VERIFYING) {
        ofShard = awaitVerification(state, store, number);
      }
      wait = wait.equals(Wait.NONE) || (ofShard.isBlocked && !wait.isBlocked) ? ofShard : wait;
    }
    return wait;
  }

  /** A witness may never return. If it does, it builds the view before it is compared. */
  private static long awaited(Shard shard) {
    return shard.rowsAreOnlyWitnesses() ? shard.holders() & Shard.LIST : shard.holders();
  }

  private Wait awaitBuilds(Edition view, Store store, int number) {
    StoreNodeTracker fleet = store.fleet;
    Shard shard = store.shards[number];
    long behind =
        awaited(shard)
            & fleet.on(number, node -> buildOn(node, view).noneMatch(ViewApi.Build::keepsUp));
    if (behind == 0) {
      return Wait.NONE;
    }
    long silent =
        behind & (fleet.stuck(number) | fleet.on(number, node -> !builds.containsKey(node)));
    if (silent != 0) {
      return new Wait("waiting for " + fleet.names(number, silent) + " to be sound", true);
    }
    return Arrays.stream(fleet.nodes(number, behind))
        .boxed()
        .flatMap(node -> buildOn(node, view))
        .filter(build -> !build.shortage().isEmpty())
        .map(build -> new Wait(build.shortage(), true))
        .findFirst()
        .orElseGet(
            () -> unlessPaused(shard, "replaying the log on " + fleet.names(number, behind)));
  }

  /**
   * A row copy that has passed a verification is trusted until it is rebuilt. So each such copy
   * must have been compared once more, with the view. Any other is verified before it serves.
   */
  private Wait awaitVerification(State state, Store store, int number) {
    StoreNodeTracker fleet = store.fleet;
    Shard shard = store.shards[number];
    Shard.Check check = shard.check();
    long rows = Shard.ROWS & awaited(shard);
    // A mismatch can end the trust in every copy, and the view may be its cause.
    if (rows != 0 && !check.fault().isEmpty()) {
      return new Wait("shard " + number + ": " + check.fault(), true);
    }
    if (shard.doubted() != 0) {
      return new Wait(
          "shard %d: its list copy has differed; let a move compare it again, or restart %s"
              .formatted(number, fleet.names(number, shard.doubted())),
          shard.hasGoneBack() || shard.wish().paused());
    }
    long trusted = rows & check.verified();
    if (trusted == 0 && !(check.wanted() && check.cut() > 0 && check.cut() < state.firstCut())) {
      return Wait.NONE;
    }
    long absent = trusted & fleet.stuck(number);
    if (absent != 0) {
      return new Wait("its verification needs " + fleet.names(number, absent), true);
    }
    boolean isSettled =
        !check.wanted()
            && (trusted & ~(fleet.live(number) & fleet.following(number, shard.version()))) == 0;
    if (isSettled) {
      long covered =
          store.verifier.compared(number)
              & fleet.on(number, node -> hasPassed(node, state.edition(), number));
      if (check.passedCut() >= state.firstCut() && (trusted & ~covered) == 0) {
        return Wait.NONE;
      }
      store.verify.accept(number);
    }
    return unlessPaused(shard, "comparing the copies");
  }

  private static Wait unlessPaused(Shard shard, String detail) {
    return shard.wish().paused() ? new Wait("the move is paused", true) : new Wait(detail, false);
  }

  private boolean hasPassed(int node, Edition view, int shard) {
    return buildOn(node, view)
        .anyMatch(build -> Arrays.stream(build.unverified()).noneMatch(each -> each == shard));
  }

  private Stream<ViewApi.Build> buildOn(int node, Edition view) {
    return builds.getOrDefault(node, List.of()).stream()
        .filter(build -> new Edition(build.view(), build.key()).equals(view));
  }

  /** Null if no view is enabled. */
  public @Nullable List<ViewApi.Status> statuses() {
    return recorded().isEmpty()
        ? null
        : recorded().stream().map(State::view).distinct().map(this::statusOf).toList();
  }

  private ViewApi.Status statusOf(View view) {
    List<State> editions = recorded(view);
    State state = editions.getFirst();
    Wait wait = waits.getOrDefault(view, Wait.NONE);
    if (editions.size() > 1) {
      String doing = wait.detail.isEmpty() ? "" : ": " + wait.detail;
      wait = new Wait("it is being rebuilt with a secret key" + doing, wait.isBlocked);
    }
    double progress =
        state.phase().isPartOfCopies()
            ? 1
            : holders.stream()
                .boxed()
                .flatMap(node -> buildOn(node, state.edition()))
                .mapToDouble(ViewApi.Build::progress)
                .average()
                .orElse(0);
    return new ViewApi.Status(state.view(), state.phase(), progress, wait.detail, wait.isBlocked);
  }
}
