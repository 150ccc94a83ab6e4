package feedshift.store.serve;

import feedshift.core.api.StoreApi;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.core.api.StoreApi.Gathered;
import feedshift.core.config.Sharding;
import feedshift.core.event.Counters.Subject;
import feedshift.core.event.PostState;
import feedshift.engine.Table;
import feedshift.runtime.Refused;
import feedshift.store.serve.OpenShards.Opened;
import feedshift.views.Gathering;
import feedshift.views.counters.CounterTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds restaurants whose ids a gateway does not know, which spares its pages a second gather. See
 * journal/cold-pages.md.
 */
final class RestaurantReads {
  /** A row copy sorts its memtable's keys for each call, so few large calls are cheapest. */
  private static final int MOST_LISTED = 16_384;

  private RestaurantReads() {}

  static StoreApi.Restaurants list(OpenShards shards, Opened shard, long from) {
    Table table = CounterTables.of(Subject.RESTAURANT);
    LongArrayList ids = new LongArrayList();
    long[] next = {0};
    shards.read(
        shard, () -> next[0] = shard.snapshot().listRows(table, from, MOST_LISTED, ids::add));
    return new StoreApi.Restaurants(ids.toLongArray(), next[0]);
  }

  /**
   * Adds the restaurants that an answer's posts name. It leaves out those whose shards the fence
   * refuses, and the gateway then asks their holders.
   */
  static Gathered addNamed(
      Gathered answer, GatherQuery query, Sharding sharding, OpenShards shards) {
    LongSet seen = new LongOpenHashSet(query.restaurants());
    BitSet refused = new BitSet();
    LongArrayList ids = new LongArrayList();
    List<Opened> holders = new ArrayList<>();
    for (byte[] state : answer.bodies()) {
      long restaurant = PostState.restaurant(state);
      int shard = sharding.contentOf(restaurant);
      if (restaurant >= 0 && !refused.get(shard) && seen.add(restaurant)) {
        try {
          holders.add(shards.open(shard, query.epochs()[shard]));
          ids.add(restaurant);
        } catch (Refused _) {
          refused.set(shard);
        }
      }
    }
    long[] counters = counters(query, ids.toLongArray(), holders, shards);
    LongArrayList found = new LongArrayList(answer.tagged());
    int slots = Subject.RESTAURANT.slots();
    for (int i = 0; i < ids.size(); i++) {
      found.add(ids.getLong(i));
      found.addElements(found.size(), counters, i * slots, slots);
    }
    return new Gathered(
        answer.postCounters(),
        answer.bodies(),
        answer.userCounters(),
        answer.restaurantCounters(),
        found.toLongArray());
  }

  private static long[] counters(
      GatherQuery query, long[] restaurants, List<Opened> holders, OpenShards shards) {
    long[] none = {};
    Gathering gathering =
        new Gathering(new GatherQuery(query.cut(), query.epochs(), none, false, none, restaurants));
    for (int key = 0; key < restaurants.length; key++) {
      gathering.add(key, holders.get(key).snapshot());
    }
    for (int key = 0; key < restaurants.length; key++) {
      int next = key;
      shards.read(holders.get(key), () -> gathering.read(next));
    }
    return gathering.answer().restaurantCounters();
  }
}
