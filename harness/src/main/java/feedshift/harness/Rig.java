package feedshift.harness;

import feedshift.client.balance.Balancer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What every stage of a run shares on one load machine. */
record Rig(
    ClusterFile cluster,
    Progress progress,
    Findings findings,
    Measurements measurements,
    Reasons reasons,
    List<Balancer> balancers,
    EventLoopGroup loops)
    implements AutoCloseable {
  static final int CORES = Runtime.getRuntime().availableProcessors();

  Rig(ClusterFile cluster, Progress progress) {
    this(
        cluster,
        progress,
        new Findings(progress),
        new Measurements(),
        new Reasons(),
        Stream.of(0, 1)
            .map(dc -> new Balancer(cluster.gateways(dc).size(), System::nanoTime))
            .toList(),
        new MultiThreadIoEventLoopGroup(
            CORES, new DefaultThreadFactory("load", true), Sockets.handlers()));
  }

  EventLoop nextLoop() {
    return loops.next();
  }

  /** A client that uses all gateways alike, as an import or an operator does. */
  Client newClient(int dc) {
    return new Client(nextLoop(), cluster, dc);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
