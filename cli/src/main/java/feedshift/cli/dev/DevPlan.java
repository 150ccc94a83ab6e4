package feedshift.cli.dev;

import feedshift.cli.sizing.Secrets;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The smallest cluster that runs the real code: one data center of three nodes, with no lists. */
final class DevPlan {
  private static final int NODES = 3;
  private static final int PARTITIONS = 1;
  private static final int SHARDS = 1;
  private static final int CUT_INTERVAL_MS = 50;
  private static final int CACHE_MB = 8;
  private static final int HOT_SET_MB = 8;

  private DevPlan() {}

  /** The nodes reach each other on the ports from {@code firstPort} on. */
  static ClusterConfig of(Path data, ClusterConfig.Tokens tokens, int httpPort, int firstPort) {
    List<Node> nodes =
        IntStream.range(0, NODES).mapToObj(i -> node(i, data, httpPort, firstPort + i)).toList();
    return new ClusterConfig(
            ClusterConfig.FORMAT,
            tokens.appToken(),
            tokens.adminToken(),
            Secrets.next(),
            PARTITIONS,
            SHARDS,
            NODES,
            CUT_INTERVAL_MS,
            0,
            0,
            nodes)
        .withId("dev")
        .withViews(List.of(View.values()));
  }

  private static Node node(int number, Path data, int httpPort, int port) {
    String name = "dev-" + (number + 1);
    boolean isGateway = number == 0;
    List<Role> roles =
        isGateway
            ? List.of(Role.GATEWAY, Role.LOG, Role.CONTROL, Role.ROW)
            : List.of(Role.LOG, Role.CONTROL, Role.ROW);
    int heapMb = (int) ((Runtime.getRuntime().maxMemory() / NODES) >> 20);
    String url = isGateway ? "http://" + ClusterConfig.LOCAL_HOST + ":" + httpPort : null;
    return Node.unplaced(name, Dc.EAST, roles, 1, heapMb)
        .withAddress(ClusterConfig.LOCAL_HOST, port, 0, url)
        .withDataDir(data.resolve(name).toString())
        .withCacheMb(CACHE_MB)
        .withHotSetMb(HOT_SET_MB);
  }
}
