package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Sharding;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.ViewValues;
import feedshift.gateway.routing.Countdown;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Refused;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a read's {@link ViewValues} at one cut, with one call for each node, all at once. Once any
 * account is closed, totals of follows take a second round, which asks every shard.
 */
final class ViewGather {
  /**
   * What goes in one call. {@code shard} is one of its shards, which all have the same replicas.
   */
  private static final class Batch {
    final int shard;
    final IntArrayList numbers = new IntArrayList();
    final LongArrayList keys = new LongArrayList();
    final LongArrayList owners = new LongArrayList();
    ViewApi.@Nullable ListStretch list;

    Batch(int shard) {
      this.shard = shard;
    }
  }

  private ViewGather() {}

  /** {@code onFailure} runs for each call that fails. */
  static void fill(
      ReadContext reads,
      ViewValues values,
      Cut cut,
      int turn,
      Runnable onDone,
      Consumer<Refused> onFailure) {
    Collection<Batch> batches = split(reads.node, values, cut);
    boolean[] hasCloses = {false};
    Runnable answered =
        new Countdown(
            batches.size() + 1,
            () -> {
              if (hasCloses[0] && !values.spread.isEmpty()) {
                sumUp(reads, values, cut, turn, onDone, onFailure);
              } else {
                onDone.run();
              }
            });
    for (Batch batch : batches) {
      // Every shard knows all closed accounts.
      boolean asksAboutUsers = !values.users.isEmpty() && batch.equals(batches.iterator().next());
      reads.askStore(
          reads.viewCells,
          batch.shard,
          cut,
          turn,
          new ViewApi.ReadQuery(
              cut.number(),
              cut.epochs(),
              values.view,
              batch.keys.toLongArray(),
              batch.list,
              reads.identityOf(cut),
              batch.owners.toLongArray(),
              asksAboutUsers ? values.users.toLongArray() : new long[0],
              new int[0]),
          found -> {
            for (int i = 0; i < batch.numbers.size(); i++) {
              values.setCell(batch.numbers.getInt(i), found.cells().get(i));
            }
            if (asksAboutUsers) {
              values.setClosed(found.closed());
              hasCloses[0] = found.hasCloses();
            }
            if (batch.list != null) {
              values.setItems(found.items());
            }
            answered.run();
          },
          onFailure);
    }
    answered.run();
  }

  private static void sumUp(
      ReadContext reads,
      ViewValues values,
      Cut cut,
      int turn,
      Runnable onDone,
      Consumer<Refused> onFailure) {
    Sharding sharding = cut.sharding(reads.node.layout());
    StoreRoutes routes = reads.node.status().routes();
    Map<Integer, IntArrayList> byRoute = new TreeMap<>();
    for (int shard = 0; shard < sharding.count(); shard++) {
      if (values.view.isIn(shard, sharding)) {
        byRoute.computeIfAbsent(routes.indexOf(shard, cut), _ -> new IntArrayList()).add(shard);
      }
    }
    long[] keys =
        values.spread.stream()
            .flatMapToLong(key -> LongStream.of(0, key.table(), key.row(), key.column()))
            .toArray();
    Runnable answered = new Countdown(byRoute.size(), onDone);
    for (IntArrayList shards : byRoute.values()) {
      reads.askStore(
          reads.viewCells,
          shards.getInt(0),
          cut,
          turn,
          new ViewApi.ReadQuery(
              cut.number(),
              cut.epochs(),
              values.view,
              keys,
              null,
              reads.identityOf(cut),
              new long[0],
              new long[0],
              shards.toIntArray()),
          found -> {
            values.addToSpread(found.cells());
            answered.run();
          },
          onFailure);
    }
  }

  private static Collection<Batch> split(GatewayNode node, ViewValues values, Cut cut) {
    Sharding sharding = cut.sharding(node.layout());
    StoreRoutes routes = node.status().routes();
    Map<Integer, Batch> byRoute = new TreeMap<>();
    IntFunction<Batch> batchOf =
        shard -> byRoute.computeIfAbsent(routes.indexOf(shard, cut), _ -> new Batch(shard));
    for (int number = 0; number < values.wanted.size(); number++) {
      ViewValues.Wanted cell = values.wanted.get(number);
      int shard = values.view.shardOf(cell.subject(), sharding);
      Batch batch = batchOf.apply(shard);
      batch.numbers.add(number);
      batch.keys.add(shard);
      batch.keys.add(cell.key().table());
      batch.keys.add(cell.key().row());
      batch.keys.add(cell.key().column());
      batch.owners.add(cell.key().owner());
    }
    if (values.list != null) {
      int shard = values.view.shardOf(values.list.subject(), sharding);
      batchOf.apply(shard).list = values.list.inShard().apply(shard);
    }
    return byRoute.values();
  }
}
