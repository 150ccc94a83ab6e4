package feedshift.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A server that this run started, and that ends with it. */
final class Child implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private final Process process;
  private final Path log;

  Child(List<String> command, Path log, Scratch scratch) throws IOException {
    this.log = log;
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    scratch.onClose(this::close);
  }

  static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  /** Waits until the server has printed a text. */
  void awaitOutput(String text) {
    Tasks.await(
        text,
        () -> {
          boolean isAlive = process.isAlive();
          String output = output();
          if (!isAlive) {
            throw new IllegalStateException("a server stopped:\n" + output);
          }
          return output.contains(text);
        });
  }

  private String output() {
    try {
      return new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ProcessHandle process() {
    return process.toHandle();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
