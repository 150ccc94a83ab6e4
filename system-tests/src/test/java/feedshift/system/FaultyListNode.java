package feedshift.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The east's list node, run behind a faulty link to the log that changes one text on its way. Its
 * copy then really differs from the row copies, and the product needs no switch for that.
 */
final class FaultyListNode implements AutoCloseable {
  /** Long, so that a packet's end cannot hide it from the link. */
  static final String TEXT = "Q".repeat(200);

  /** It has the CRC-32C of fifty Q, so a replay's checksums pass it, as they do bad memory. */
  private static final String WRONG = "RRRRQRQRRQRRQRQQQQRQQRQRQQRRRRRRQQQQQQQQQQQQQQQQQQ";

  private static final String NAME = "east-list-1";

  private final List<ServerSocket> links = new ArrayList<>();
  private final Process process;

  FaultyListNode(Cluster cluster, Path scratch) throws IOException {
    cluster.kill(NAME);
    JsonNode file = cluster.file();
    for (JsonNode node : file.path("nodes")) {
      if (node.path("dc").asString().equals("east")
          && node.path("roles").toString().contains("log")) {
        ((ObjectNode) node).put("port", linkTo(node.path("port").asInt()));
      }
    }
    Path config = Files.writeString(scratch.resolve("faulty.json"), file.toString());
    process =
        new ProcessBuilder(
                Shell.LAUNCHER.toString(), "node", "--config", config.toString(), "--name", NAME)
            .redirectErrorStream(true)
            .redirectOutput(cluster.dir().resolve("faulty-list-node.log").toFile())
            .start();
  }

  private int linkTo(int port) throws IOException {
    ServerSocket link = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    links.add(link);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = link.accept();
          Socket log = new Socket(InetAddress.getLoopbackAddress(), port);
          Thread.startVirtualThread(() -> carry(caller, log));
          Thread.startVirtualThread(() -> carry(log, caller));
        }
      } catch (IOException _) {
        // The link is closed.
      }
    });
    return link.getLocalPort();
  }

  private static void carry(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        String bytes = new String(buffer, 0, length, ISO_8859_1);
        to.getOutputStream().write(bytes.replace("Q".repeat(50), WRONG).getBytes(ISO_8859_1));
      }
    } catch (IOException _) {
      // One end has gone, and the other is closed with it.
    }
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    for (ServerSocket link : links) {
      link.close();
    }
  }
}
