package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A block of free loopback ports. Its first port stays bound while the nodes start, which keeps
 * other starting clusters out of the block.
 */
public final class LocalPorts implements AutoCloseable {
  // Below the ephemeral range of every common system, so no outgoing connection takes one.
  private static final int FIRST = 10_240;
  private static final int BLOCKS = 60;
  static final int BLOCK_SIZE = 96;

  private final ServerSocket claim;

  private LocalPorts(ServerSocket claim) {
    this.claim = claim;
  }

  /** Claims the block of an earlier port if that is free, and else any other. */
  public static LocalPorts claim(int earlierPort) throws IOException {
    return claim(earlierPort, false);
  }

  /** A copy never takes the earlier block, where commands for its original would reach it. */
  public static LocalPorts claim(int earlierPort, boolean isCopy) throws IOException {
    List<Integer> blocks = new ArrayList<>(IntStream.range(0, BLOCKS).boxed().toList());
    Collections.shuffle(blocks);
    if (earlierPort >= FIRST && earlierPort < FIRST + BLOCKS * BLOCK_SIZE) {
      int earlier = (earlierPort - FIRST) / BLOCK_SIZE;
      blocks.removeIf(block -> block == earlier);
      if (!isCopy) {
        blocks.addFirst(earlier);
      }
    }
    for (int block : blocks) {
      int base = FIRST + block * BLOCK_SIZE;
      ServerSocket claim = bind(base);
      if (claim != null) {
        if (IntStream.range(base + 1, base + BLOCK_SIZE).allMatch(LocalPorts::isFree)) {
          return new LocalPorts(claim);
        }
        claim.close();
      }
    }
    throw Failure.failed(
        "found no " + BLOCK_SIZE + " free loopback ports in a row from " + FIRST + " up");
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = bind(port)) {
      return socket != null;
    } catch (IOException e) {
      return false;
    }
  }

  public int first() {
    return claim.getLocalPort() + 1;
  }

  @Override
  public void close() throws IOException {
    claim.close();
  }

  private static @Nullable ServerSocket bind(int port) {
    try {
      return new ServerSocket(port, 1, InetAddress.ofLiteral(LocalPlan.HOST));
    } catch (IOException e) {
      return null;
    }
  }
}
