package feedshift.gateway;

import feedshift.core.ControlApi;
import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where each shard is read, in either store. Shards with the same replicas in the same health share
 * a route, and so share one batch. Immutable.
 */
final class StoreRoutes {
  private final List<Route> routes = new ArrayList<>();

  /** By role and shard. A branch on the role would be recompiled at the first cutover. */
  private final int[][] byStore = new int[Role.values().length][];

  /** Until there is a status, it takes every replica to be live, and where it started out. */
  StoreRoutes(Layout layout, Dc dc, ControlApi.@Nullable Status status) {
    int[] onList = new int[layout.shards()];
    int[] onRow = new int[layout.shards()];
    byStore[Role.LIST.ordinal()] = onList;
    byStore[Role.ROW.ordinal()] = onRow;
    for (int shard = 0; shard < layout.shards(); shard++) {
      ControlApi.ShardStatus state = status == null ? null : status.shards().get(shard);
      int[] lists = layout.listNodes(dc, shard);
      onList[shard] = intern(lists.length == 1 ? Route.withDetour(lists[0]) : route(lists, state));
      onRow[shard] =
          intern(route(state == null ? layout.rowNodes(dc, shard) : state.rows(), state));
    }
  }

  private static Route route(int[] nodes, ControlApi.@Nullable ShardStatus state) {
    return state == null ? new Route(nodes) : new Route(nodes, liveMask(nodes, state.live()));
  }

  int count() {
    return routes.size();
  }

  Route get(int index) {
    return routes.get(index);
  }

  int indexOf(int shard, Cut cut) {
    return byStore[Role.servingIn(cut.epochs()[shard]).ordinal()][shard];
  }

  private static int liveMask(int[] nodes, int[] live) {
    int mask = 0;
    for (int node : live) {
      for (int i = 0; i < nodes.length; i++) {
        mask |= nodes[i] == node ? 1 << i : 0;
      }
    }
    return mask;
  }

  private int intern(Route route) {
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).live() == route.live()
          && Arrays.equals(routes.get(i).nodes(), route.nodes())) {
        return i;
      }
    }
    routes.add(route);
    return routes.size() - 1;
  }
}
