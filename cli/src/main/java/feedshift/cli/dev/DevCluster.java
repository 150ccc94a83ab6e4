package feedshift.cli.dev;

import feedshift.cli.node.Roles;
import feedshift.core.api.DcApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.fence.Fence;
import feedshift.gateway.server.GatewayRole;
import feedshift.host.RealHost;
import feedshift.host.archive.ObjectStores;
import feedshift.runtime.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs all the nodes of a cluster in this process. */
final class DevCluster implements AutoCloseable {
  private final ClusterConfig config;
  private final List<RealHost> hosts = new ArrayList<>();
  private final List<BooleanSupplier> readiness = new ArrayList<>();
  private boolean isClosed;
  private volatile boolean wantsRestart;

  DevCluster(ClusterConfig config) {
    this.config = config;
  }

  synchronized void start(boolean isNew) {
    for (int number = 0; number < config.nodes().size() && !isClosed; number++) {
      startNode(number, isNew);
    }
  }

  private void startNode(int number, boolean isNew) {
    Layout layout = new Layout(config);
    RealHost host = RealHost.sharingTheHeap(layout, number);
    hosts.add(host);
    host.serve(
        DcApi.RESTART,
        (_, _) -> {
          wantsRestart = true;
          return CompletableFuture.completedFuture(Method.NONE);
        });
    if (isNew) {
      Roles.markNewCluster(layout.node(number), host.disk());
    }
    Fence fence = new Fence(host, layout, why -> host.crash(new IllegalStateException(why)));
    Roles roles =
        Roles.start(host, layout, fence, archive -> ObjectStores.open(archive, host::crash));
    BooleanSupplier gateway =
        layout.node(number).roles().contains(Role.GATEWAY)
            ? GatewayRole.startCold(host, layout, Doze::wake)::isReady
            : () -> true;
    BooleanSupplier isReady = () -> roles.isReady() && gateway.getAsBoolean();
    host.serveNodeApi(isReady);
    readiness.add(isReady);
  }

  synchronized boolean isReady() {
    return !isClosed && readiness.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  /** A node asks for a restart when it has to read its disk afresh, as after damage. */
  synchronized void restartIfAsked() {
    if (wantsRestart) {
      stop();
      wantsRestart = false;
      Doze.wake();
      start(false);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    stop();
  }

  private void stop() {
    hosts.forEach(RealHost::close);
    hosts.clear();
    readiness.clear();
  }
}
