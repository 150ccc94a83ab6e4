package feedshift.host;

import feedshift.core.ClusterConfig;
import feedshift.core.Layout;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** What all connections of one process share. */
final class Transport implements AutoCloseable {
  static final int TOOL = -1;
  private static final int CHORE_THREADS = 4;

  private final Layout layout;
  private final int self;
  private final long ownMachine;
  private final Threads threads;
  private final Handshake handshake;
  private final Encryption encryption;
  private final Traffic traffic = new Traffic();
  private final ThreadPoolExecutor chores;
  private final ThreadPoolExecutor lookUpThreads;
  private final Names names;

  Transport(Layout layout, int self, Threads threads) {
    this.layout = layout;
    this.self = self;
    this.threads = threads;
    ownMachine = self == TOOL ? 0 : layout.machineOf(self);
    handshake = new Handshake(layout.config().secret());
    encryption = new Encryption(layout.config(), self != TOOL && layout.node(self).servesHttps());
    chores = threads.lazyPool("chore", CHORE_THREADS, () -> {});
    lookUpThreads = threads.growingPool("look-up");
    names = new Names(lookUpThreads, InetAddress::getByName);
  }

  Layout layout() {
    return layout;
  }

  int self() {
    return self;
  }

  Threads threads() {
    return threads;
  }

  Handshake handshake() {
    return handshake;
  }

  Encryption encryption() {
    return encryption;
  }

  Traffic traffic() {
    return traffic;
  }

  /** Threads for rare work that blocks, such as measuring the data folder. */
  Executor chores() {
    return chores;
  }

  /** Where this process started, whatever its file has said since. */
  long ownMachine() {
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
  void locate(int node, Consumer<InetSocketAddress> then) {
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
  static boolean isLoopback(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equals("localhost") : literal.isLoopbackAddress();
  }

  @Override
  public void close() {
    Threads.stop(chores);
    Threads.stop(lookUpThreads);
  }
}
