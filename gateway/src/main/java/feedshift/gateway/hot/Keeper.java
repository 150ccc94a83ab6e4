package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.HotSetApi;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.core.api.StoreApi.Gathered;
import feedshift.core.event.Counters.Subject;
import feedshift.gateway.node.GatewayNode;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one writer of a hot set. Everything here runs on its loop. */
final class Keeper implements CutFollower.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);

  final Contents contents;

  private final GatewayNode node;
  private final Loop loop;
  private final HotSetMetrics metrics;
  private final HotSet.Stores stores;
  private final CutFollower follower;
  private final Prefetch prefetch;
  private final Item stored = new Item();
  private final Item held = new Item();
  private @Nullable WarmUp warmUp;
  private @Nullable CopySource source;
  private @Nullable RestaurantLoad restaurants;
  private volatile boolean isWarming;
  private volatile boolean hasRestaurants;

  Keeper(GatewayNode node, Loop loop, long budget, HotSet.Stores stores, HotSetMetrics metrics) {
    this.node = node;
    this.loop = loop;
    this.metrics = metrics;
    this.stores = stores;
    contents = new Contents(node.host()::reserve, node.host()::wallMillis, budget);
    follower = new CutFollower(node, loop, contents, budget, metrics, this);
    prefetch = new Prefetch(node, contents, stores);
    follower.poll();
  }

  /** Safe on any thread. */
  boolean isWarming() {
    return isWarming;
  }

  /** Safe on any thread. */
  boolean hasRestaurants() {
    return hasRestaurants;
  }

  @Override
  public void restarted(@Nullable Cut first) {
    if (warmUp != null) {
      warmUp.cancel();
      warmUp = null;
    }
    if (restaurants != null) {
      restaurants.cancel();
      restaurants = null;
    }
    source = first == null ? null : new CopySource(node, contents, loop.random().nextLong() | 1);
    if (first != null && !contents.hasAllKeys()) {
      warmUp = new WarmUp(node, loop, contents, this::state, follower::replayAll);
      restaurants = new RestaurantLoad(node, loop, contents, stores, first);
    }
  }

  @Override
  public void applied(CutChanges changes) {
    prefetch.add(changes);
  }

  @Override
  public void progressed() {
    isWarming = source != null && state().isWarming();
    hasRestaurants =
        source != null
            && (restaurants == null || restaurants.isWhole())
            && !contents.table.hasDroppedRestaurants();
  }

  HotSetApi.SetState state() {
    return new HotSetApi.SetState(
        follower.era(),
        contents.hasAllKeys() || follower.isAboutToReplay(),
        source == null || follower.isCatchingUp() || (warmUp != null && warmUp.isCopying()),
        !contents.hasAllKeys() && follower.mayReplay(),
        contents.table.items());
  }

  void compareWithLog(int partition, Runnable onDone) {
    follower.compareWithLog(partition, onDone);
  }

  HotSetApi.CopyPart copy(HotSetApi.CopyQuery query) {
    if (source == null) {
      throw new Refused(Refused.Reason.NOT_READY, "this hot set is empty");
    }
    return source.answer(query);
  }

  /** Takes a store's answer. A value that the set knows is checked, and any other enters it. */
  void take(Cut cut, long era, GatherQuery query, Gathered answer) {
    Window window = contents.window();
    int steps = window == null || window.era() != era ? -1 : window.stepsTo(cut);
    if (window == null || steps < 0) {
      return;
    }
    for (int i = 0; i < answer.bodies().size(); i++) {
      stored.name(query.posts()[2 * i], query.posts()[2 * i + 1]).state = answer.bodies().get(i);
      take(window, steps, Subject.POST, answer.postCounters(), i * Subject.POST.slots());
    }
    for (int i = 0; i < query.users().length; i++) {
      stored.name(query.users()[i], Item.USER);
      take(window, steps, Subject.USER, answer.userCounters(), i * Subject.USER.slots());
    }
    for (int i = 0; i < query.restaurants().length; i++) {
      stored.name(query.restaurants()[i], Item.RESTAURANT);
      int at = i * Subject.RESTAURANT.slots();
      take(window, steps, Subject.RESTAURANT, answer.restaurantCounters(), at);
    }
    for (int at = 0; at < answer.tagged().length; at += Gathered.TAGGED_WIDTH) {
      stored.name(answer.tagged()[at], Item.RESTAURANT);
      take(window, steps, Subject.RESTAURANT, answer.tagged(), at + 1);
    }
  }

  private void take(Window window, int steps, Subject subject, long[] counters, int at) {
    if (contents.window() == null) {
      return;
    }
    Cut cut = window.cutAfter(steps);
    stored.count(counters, at, subject);
    if (!contents.read(window, steps, held.name(stored.key, stored.post))) {
      contents.admit(stored, cut);
    } else if (held.hasValueOf(stored)) {
      metrics.matches.inc();
    } else {
      metrics.mismatches.inc();
      LOG.error("At cut {}, the hot set has {}, but a store has {}", cut.number(), held, stored);
      follower.restart("mismatch", "it differs from a store");
    }
  }
}
