package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Sharding;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.Values;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts all restaurants into a set that has started in mid-history. That takes seconds where the
 * posts take minutes, and until then each page that misses needs a second gather for the
 * restaurants that its posts name. Stores only list the ids. The values are gathered, and enter the
 * set as a page's do. See journal/cold-pages.md.
 */
final class RestaurantLoad {
  private static final Logger LOG = LoggerFactory.getLogger(RestaurantLoad.class);

  private static final int SHARDS_AT_ONCE = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** After a power cut, the set starts long before the stores answer. */
  private static final Duration RETRY = Duration.ofMillis(250);

  /** A slower gather shows that the store or the gateway has too little time for pages. */
  private static final long PROMPT_NANOS = Duration.ofMillis(10).toNanos();

  /** A shard then rests for so many times the excess. */
  private static final int REST_FACTOR = 8;

  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(4).toNanos();

  private final GatewayNode node;
  private final Loop loop;
  private final Contents contents;
  private final HotSet.Stores stores;
  private final int rowStore;
  private final PrimitiveIterator.OfInt waitingShards;
  private final Item item = new Item();
  private int unfinishedShards;
  private long room;
  private boolean isCancelled;

  RestaurantLoad(GatewayNode node, Loop loop, Contents contents, HotSet.Stores stores, Cut first) {
    this.node = node;
    this.loop = loop;
    this.contents = contents;
    this.stores = stores;
    rowStore = first.rowStore();
    room = contents.table.roomForRestaurants();
    Sharding sharding = first.sharding(node.layout());
    int[] shards = IntStream.range(0, sharding.count()).filter(sharding::holdsContent).toArray();
    unfinishedShards = shards.length;
    waitingShards = IntStream.of(shards).iterator();
    for (int i = 0; i < SHARDS_AT_ONCE; i++) {
      beginNextShard();
    }
  }

  boolean isWhole() {
    return unfinishedShards == 0;
  }

  void cancel() {
    isCancelled = true;
  }

  private void beginNextShard() {
    if (waitingShards.hasNext()) {
      loop.execute(new Shard(waitingShards.nextInt())::goOn);
    }
  }

  private boolean isKnown(long restaurant) {
    return contents.knows(item.name(restaurant, Item.RESTAURANT));
  }

  /** It has one call under way at a time. */
  private final class Shard {
    private final int number;

    /** Gateways begin at different copies. */
    private int turn = node.host().node();

    /** The node that has listed the ids, since a place means nothing to another. */
    private int lister = -1;

    private StoreApi.Restaurants listed = new StoreApi.Restaurants(new long[0], 0);
    private int taken;

    Shard(int number) {
      this.number = number;
    }

    void goOn() {
      Cut cut = node.safeCut();
      Window window = contents.window();
      // A set that is too small for all restaurants is better left to the newest posts.
      if (isCancelled
          || room <= 0
          || contents.table.hasDroppedRestaurants()
          || cut.rowStore() > rowStore) {
        return;
      }
      if (window == null || window.stepsTo(cut) < 0 || cut.rowStore() != rowStore) {
        loop.schedule(RETRY, this::goOn);
      } else if (taken < listed.ids().length) {
        gather(cut);
      } else if (listed.next() >= 0) {
        list(cut);
      } else {
        if (--unfinishedShards == 0) {
          LOG.info("The hot set has all restaurants");
        }
        beginNextShard();
      }
    }

    private void list(Cut cut) {
      StoreRoutes routes = node.status().routes();
      int[] holders =
          IntStream.of(routes.get(routes.indexOf(number, cut)).nodes())
              .filter(holder -> holder >= 0)
              .toArray();
      if (holders.length == 0) {
        loop.schedule(RETRY, this::goOn);
        return;
      }
      int holder = holders[turn % holders.length];
      loop.transfer(
          holder,
          StoreApi.RESTAURANTS,
          new StoreApi.RestaurantsQuery(number, holder == lister ? listed.next() : 0),
          TIMEOUT,
          answer -> {
            lister = holder;
            listed = answer;
            taken = 0;
            goOn();
          },
          _ -> {
            turn++;
            loop.schedule(RETRY, this::goOn);
          });
    }

    private void gather(Cut cut) {
      Values values = new Values(0, false);
      LongArrayList keys = values.restaurants.keys;
      int from = taken;
      while (taken < listed.ids().length && keys.size() < Prefetch.KEYS_PER_GATHER) {
        long restaurant = listed.ids()[taken++];
        if (!isKnown(restaurant)) {
          keys.add(restaurant);
        }
      }
      if (keys.isEmpty()) {
        loop.execute(this::goOn);
        return;
      }
      long began = node.host().nanoTime();
      // The set takes the answer in a task of its own, which comes before this one.
      stores.gather(values, cut, () -> loop.execute(() -> gathered(keys, from, began)));
    }

    private void gathered(LongArrayList keys, int from, long began) {
      long excess = node.host().nanoTime() - began - PROMPT_NANOS;
      Duration rest = Duration.ofNanos(Math.clamp(REST_FACTOR * excess, 0, LONGEST_REST_NANOS));
      if (keys.longStream().allMatch(RestaurantLoad.this::isKnown)) {
        room -= keys.size();
        loop.schedule(rest, this::goOn);
      } else {
        taken = from;
        loop.schedule(rest.plus(RETRY), this::goOn);
      }
    }
  }
}
