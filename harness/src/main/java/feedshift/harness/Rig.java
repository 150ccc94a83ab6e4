package feedshift.harness;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** What every stage of a run shares on one load machine. */
record Rig(
    ClusterFile cluster,
    Progress progress,
    Findings findings,
    Measurements measurements,
    Reasons reasons,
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
        new MultiThreadIoEventLoopGroup(
            CORES, new DefaultThreadFactory("load", true), NioIoHandler.newFactory()));
  }

  EventLoop nextLoop() {
    return loops.next();
  }

  Client newClient(int dc) {
    return new Client(nextLoop(), cluster, dc);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
