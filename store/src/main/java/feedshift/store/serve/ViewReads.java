package feedshift.store.serve;

import feedshift.core.api.ViewApi;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import feedshift.engine.Lookups;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.serve.OpenShards.Fence;
import feedshift.store.serve.OpenShards.Opened;
import feedshift.views.accounts.ClosedAccounts;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.feeds.SignedSum;
import feedshift.views.optional.Derivation;
import feedshift.views.optional.OwnerHash;
import feedshift.views.optional.Switches;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the cells and lists of the optional views. Safe on any thread. */
final class ViewReads {
  private static final byte[] NO_CELL = {};

  /** Few shards have a part of a summed cell, so most look-ups end at a filter and cost little. */
  private static final int SUMMED_PER_CELL = 8;

  private record Readable(Copies copies, List<Table> tables, OwnerHash owners, Fence fence) {}

  private final Role role;
  private final KnownStretches knownStretches;
  private final Map<View, Readable> views = new ConcurrentHashMap<>();

  ViewReads(Role role, KnownStretches knownStretches) {
    this.role = role;
    this.knownStretches = knownStretches;
  }

  /** From now on, this edition answers for its view. */
  void bar(ViewApi.Edition edition, Copies copies, BitSet shards) {
    views.put(
        edition.view(),
        new Readable(
            copies,
            Derivation.of(edition.view()).tables(),
            new OwnerHash(edition.key()),
            new Fence(EnumSet.of(role), shards)));
  }

  /** Takes the main copies at the query's cut, which know the closed accounts. */
  ViewApi.Found read(ViewApi.ReadQuery query, OpenShards main, ReadBudget budget) {
    Readable view = views.get(query.view());
    if (view == null) {
      throw new Refused(Refused.Reason.NOT_READY, "no copy of the view " + query.view());
    }
    try (OpenShards shards =
        new OpenShards(view.copies, view.fence, query.cut(), query.identity())) {
      ViewApi.ListStretch list = query.list();
      List<ViewApi.Item> items = new ArrayList<>();
      LongList closed = new LongArrayList(0);
      boolean[] hasCloses = {false};
      if (list != null) {
        Opened shard = open(shards, list.shard(), query);
        Opened accounts = open(main, list.shard(), query);
        ClosedAccounts.Stretches stored =
            (after, limit) -> stretch(view, shards, shard, list.from(after, limit), budget);
        main.read(
            accounts,
            () ->
                items.addAll(
                    ClosedAccounts.leaveOut(
                        accounts.snapshot(),
                        stored,
                        list.after(),
                        list.limit(),
                        budget::spendOnCells)));
      }
      if (query.users().length > 0) {
        Opened accounts = open(main, list == null ? (int) query.cells()[0] : list.shard(), query);
        main.read(
            accounts,
            () -> {
              hasCloses[0] = ClosedAccounts.hasAny(accounts.snapshot());
              Arrays.stream(query.users())
                  .filter(user -> hasCloses[0] && ClosedAccounts.has(accounts.snapshot(), user))
                  .forEach(closed::add);
            });
      }
      List<byte[]> cells =
          query.summedShards().length > 0
              ? sums(query, view, shards, budget)
              : cells(query, view, shards);
      return new ViewApi.Found(cells, items, closed.toLongArray(), hasCloses[0]);
    }
  }

  private static Opened open(OpenShards shards, int shard, ViewApi.ReadQuery query) {
    return shards.open(shard, query.epochs()[shard]);
  }

  private List<ViewApi.Item> stretch(
      Readable view, OpenShards shards, Opened shard, ViewApi.ListStretch list, ReadBudget budget) {
    List<ViewApi.Item> items = new ArrayList<>();
    Table table = view.tables.get(list.table());
    shards.read(
        shard,
        () ->
            items.addAll(
                Switches.read(shard.snapshot(), table, view.owners, list, budget, knownStretches)));
    return items;
  }

  /** No hash moves the rows of such cells. */
  private static List<byte[]> sums(
      ViewApi.ReadQuery query, Readable view, OpenShards shards, ReadBudget budget) {
    long[] keys = query.cells();
    long[] sums = new long[keys.length / ViewApi.ReadQuery.CELL_WIDTH];
    budget.spendOnCells((long) sums.length * query.summedShards().length / SUMMED_PER_CELL);
    for (int number : query.summedShards()) {
      Opened shard = open(shards, number, query);
      Lookups lookups = new Lookups(sums.length);
      for (int at = 0; at < keys.length; at += ViewApi.ReadQuery.CELL_WIDTH) {
        lookups.add(
            shard.snapshot(), view.tables.get((int) keys[at + 1]), keys[at + 2], keys[at + 3]);
      }
      lookups.prepare();
      shards.read(
          shard, () -> Arrays.setAll(sums, key -> sums[key] + SignedSum.in(lookups.get(key))));
    }
    return Arrays.stream(sums)
        .mapToObj(sum -> new ByteWriter(1).putSignedVarLong(sum).toArray())
        .toList();
  }

  private static List<byte[]> cells(ViewApi.ReadQuery query, Readable view, OpenShards shards) {
    long[] keys = query.cells();
    Opened[] shardOfKey = new Opened[keys.length / ViewApi.ReadQuery.CELL_WIDTH];
    Lookups lookups = new Lookups(shardOfKey.length);
    for (int key = 0, at = 0; key < shardOfKey.length; key++, at += ViewApi.ReadQuery.CELL_WIDTH) {
      int shard = (int) keys[at];
      shardOfKey[key] = shards.open(shard, query.epochs()[shard]);
      // Gateways of 0.9.3 name no owners, and are gone before any view has a key.
      long row =
          view.owners.equals(OwnerHash.PUBLIC)
              ? keys[at + 2]
              : view.owners.moved(keys[at + 2], query.owners()[key]);
      lookups.add(
          shardOfKey[key].snapshot(), view.tables.get((int) keys[at + 1]), row, keys[at + 3]);
    }
    lookups.prepare();
    List<byte[]> cells = new ArrayList<>(shardOfKey.length);
    for (Opened shard : shardOfKey) {
      shards.read(shard, () -> cells.add(copyOf(lookups.get(cells.size()))));
    }
    return cells;
  }

  private static byte[] copyOf(@Nullable ByteReader cell) {
    return cell == null
        ? NO_CELL
        : Arrays.copyOfRange(cell.array(), cell.position(), cell.position() + cell.remaining());
  }
}
