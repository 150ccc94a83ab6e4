package feedshift.store.serve;

import feedshift.core.api.ViewApi;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import feedshift.engine.Lookups;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.serve.OpenShards.Fence;
import feedshift.store.serve.OpenShards.Opened;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.optional.Derivation;
import feedshift.views.optional.OwnerHash;
import feedshift.views.optional.Switches;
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

  ViewApi.Found read(ViewApi.ReadQuery query, ReadBudget budget) {
    Readable view = views.get(query.view());
    if (view == null) {
      throw new Refused(Refused.Reason.NOT_READY, "no copy of the view " + query.view());
    }
    try (OpenShards shards =
        new OpenShards(view.copies, view.fence, query.cut(), query.identity())) {
      List<ViewApi.Item> items = new ArrayList<>();
      ViewApi.ListStretch list = query.list();
      if (list != null) {
        Opened shard = shards.open(list.shard(), query.epochs()[list.shard()]);
        Table table = view.tables.get(list.table());
        shards.read(
            shard,
            () ->
                items.addAll(
                    Switches.read(
                        shard.snapshot(), table, view.owners, list, budget, knownStretches)));
      }
      return new ViewApi.Found(cells(query, view, shards), items);
    }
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
