package feedshift.core.config;

import feedshift.core.config.Sharding.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spreads shards over a changed set of row nodes, moving few of them. Each of the {@link Teams} in
 * turn divides all shards among its members. Teams that change alike keep dividing the shards
 * alike, so a page's keys stay in few batches.
 */
public final class Balancer {
  private static final int NOBODY = -1;

  private final Teams teams;
  private final List<List<Integer>> before;

  /** For each shard its nodes in the earlier teams. */
  private final List<List<Integer>> placed;

  /** For each shard its node in this team. */
  private final int[] owners;

  /** How many more shards each member should take. */
  private final Map<Integer, Integer> room = new HashMap<>();

  private Balancer(Teams teams, List<List<Integer>> before, List<List<Integer>> placed) {
    this.teams = teams;
    this.before = before;
    this.placed = placed;
    owners = new int[before.size()];
    Arrays.fill(owners, NOBODY);
  }

  /**
   * For each shard of the layout's row store its nodes, team by team, given the same from before
   * the change.
   */
  public static List<List<Integer>> spread(Layout store, Dc dc, List<List<Integer>> before) {
    int feedShards = store.sharding().feedShards();
    List<List<Integer>> content =
        store.sharding().isSplit()
            ? spread(store, dc, Kind.CONTENT, before.subList(feedShards, before.size()), List.of())
            : List.of();
    List<List<Integer>> feeds =
        spread(store, dc, Kind.FEEDS, before.subList(0, feedShards), content);
    return Stream.concat(feeds.stream(), content.stream()).toList();
  }

  private static List<List<Integer>> spread(
      Layout store, Dc dc, Kind kind, List<List<Integer>> before, List<List<Integer>> others) {
    int[] nodes = store.storeNodes(dc, Role.ROW, kind);
    int count = store.copies(dc, Role.ROW, kind);
    return spread(
        before,
        others,
        Zones.areNamed(store.config(), dc)
            ? Teams.byZone(nodes, store::zoneOf, count)
            : Teams.keeping(before, nodes, count));
  }

  /** A node's share is smaller by the shards of another kind that {@code others} gives it. */
  static List<List<Integer>> spread(
      List<List<Integer>> before, List<List<Integer>> others, Teams teams) {
    List<List<Integer>> placed =
        before.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
    for (int team = 0; team < teams.members().size(); team++) {
      int[] owners = new Balancer(teams, before, placed).divide(team, node -> count(others, node));
      IntStream.range(0, owners.length).forEach(shard -> placed.get(shard).add(owners[shard]));
    }
    return placed.stream().map(List::copyOf).toList();
  }

  private static int count(List<List<Integer>> shards, int node) {
    return (int) shards.stream().filter(nodes -> nodes.contains(node)).count();
  }

  /** Each member keeps its first shards, up to its share. The rest go to those with room. */
  private int[] divide(int team, IntUnaryOperator otherShards) {
    Map<Integer, Integer> others = new HashMap<>();
    Map<Integer, Integer> held = new HashMap<>();
    for (int node : teams.members().get(team)) {
      others.put(node, otherShards.applyAsInt(node));
      held.put(node, count(before, node) + otherShards.applyAsInt(node));
    }
    int[] fullestFirst =
        teams.members().get(team).stream()
            .sorted(Comparator.comparingInt(node -> -held.getOrDefault(node, 0)))
            .mapToInt(node -> node)
            .toArray();
    for (int node : Layout.deal(owners.length, fullestFirst, it -> others.getOrDefault(it, 0))) {
      room.merge(node, 1, Integer::sum);
    }
    for (int node : fullestFirst) {
      fill(node, shard -> isFree(shard) && before.get(shard).indexOf(node) == team);
    }
    for (int node : fullestFirst) {
      fill(node, shard -> isFree(shard) && before.get(shard).contains(node));
    }
    // Those that may not take every shard choose first, also among the shards that others kept.
    int[] restricted = IntStream.of(fullestFirst).filter(this::isRestricted).toArray();
    for (int node : restricted) {
      fill(node, this::isFree);
      fill(node, shard -> IntStream.of(restricted).noneMatch(it -> it == owners[shard]));
    }
    for (int node : fullestFirst) {
      fill(node, this::isFree);
    }
    // What a restricted member could not take puts others above their share.
    IntStream.range(0, owners.length)
        .filter(this::isFree)
        .forEach(shard -> give(shard, roomiest(fullestFirst, shard)));
    return owners;
  }

  private int roomiest(int[] members, int shard) {
    return IntStream.of(members)
        .filter(node -> teams.allows(node, placed.get(shard)))
        .boxed()
        .max(Comparator.comparingInt(this::roomOf).thenComparing(before.get(shard)::contains))
        .orElseThrow();
  }

  private boolean isRestricted(int node) {
    return !placed.stream().allMatch(holders -> teams.allows(node, holders));
  }

  private boolean isFree(int shard) {
    return owners[shard] == NOBODY;
  }

  private int roomOf(int node) {
    return room.getOrDefault(node, 0);
  }

  private void fill(int node, IntPredicate isWanted) {
    for (int shard = 0; shard < owners.length && roomOf(node) > 0; shard++) {
      if (isWanted.test(shard) && teams.allows(node, placed.get(shard))) {
        give(shard, node);
      }
    }
  }

  private void give(int shard, int node) {
    if (!isFree(shard)) {
      room.merge(owners[shard], 1, Integer::sum);
    }
    owners[shard] = node;
    room.merge(node, -1, Integer::sum);
  }
}
