package feedshift.host.net;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.host.os.Threads;
import feedshift.host.tls.Encryption;
import feedshift.runtime.Loop;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.Function;

/** What all connections of one process share. */
public final class Transport implements AutoCloseable {
  public static final int TOOL = -1;
  private static final int CHORE_THREADS = 4;

  private final Layout layout;
  private final int self;
  private final long ownMachine;
  private final Threads threads;
  private final Handshake handshake;
  private final PeerReleases releases;
  private final Encryption encryption;
  private final Traffic traffic = new Traffic();
  private final ThreadPoolExecutor chores;
  private final ThreadPoolExecutor lookUpThreads;
  private final Names names;

  /**
   * @param newest the version of this process's release
   * @param newLoop makes a loop of this transport
   */
  public Transport(
      Layout layout,
      int self,
      Threads threads,
      ClusterVersion newest,
      Function<Transport, Loop> newLoop) {
    this.layout = layout;
    this.self = self;
    this.threads = threads;
    ownMachine = self == TOOL ? 0 : layout.machineOf(self);
    handshake = new Handshake(layout.config().secret(), newest);
    releases = new PeerReleases(layout, newest, () -> newLoop.apply(this));
    encryption = new Encryption(layout.config(), self != TOOL && layout.node(self).servesHttps());
    chores = threads.lazyPool("chore", CHORE_THREADS, () -> {});
    lookUpThreads = threads.growingPool("look-up");
    names = new Names(lookUpThreads, InetAddress::getByName);
  }

  public Layout layout() {
    return layout;
  }

  public int self() {
    return self;
  }

  public Threads threads() {
    return threads;
  }

  public Handshake handshake() {
    return handshake;
  }

  public PeerReleases releases() {
    return releases;
  }

  public Encryption encryption() {
    return encryption;
  }

  public Traffic traffic() {
    return traffic;
  }

  /** Threads for rare work that blocks, such as measuring the data folder. */
  public Executor chores() {
    return chores;
  }

  /** Where this process started, whatever its file has said since. */
  public long ownMachine() {
    return ownMachine;
  }

  /** Whether both this process and the other are nodes, and of different data centers. */
  boolean isAbroad(int node) {
    return self != TOOL
        && node != TOOL
        && layout.knows(node)
        && layout.node(node).dc() != layout.node(self).dc();
  }

  /** Finds where this process reaches a node, and passes that on, from any thread. */
  public void locate(int node, Consumer<InetSocketAddress> then) {
    ClusterConfig.Node target = layout.node(node);
    boolean relayed = isAbroad(node) && target.relayPort() != 0;
    int port = relayed ? target.relayPort() : target.port();
    if (NetUtil.createByteArrayFromIpAddressString(target.host()) != null) {
      then.accept(new InetSocketAddress(target.host(), port));
      return;
    }
    var _ =
        names
            .find(target.host())
            .thenAccept(found ->
                then.accept(
                    found
                        .map(address -> new InetSocketAddress(address, port))
                        .orElseGet(() -> InetSocketAddress.createUnresolved(target.host(), port))));
  }

  /** Whether a host is loopback as written. A machine's own name often resolves to one too. */
  public static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }

  @Override
  public void close() {
    Threads.stop(chores);
    Threads.stop(lookUpThreads);
  }
}
