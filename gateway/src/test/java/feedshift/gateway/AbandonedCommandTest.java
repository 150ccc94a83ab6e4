package feedshift.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client that has closed its connection may have given a later command since. */
class AbandonedCommandTest {
  private static final String START =
      "POST /v1/admin/migration/start HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer admin\r\n";

  @TempDir Path folder;

  @Test
  void aCommandWhoseConnectionHasEndedIsDropped() throws Exception {
    try (ServedGateway served = new ServedGateway(folder, HttpLimits.forHeap(256 << 20));
        Socket socket = served.connect()) {
      // The gateway takes the command only when it has answered the write, and so after the end.
      CompletableFuture<Boolean> hasLeft = new CompletableFuture<>();
      served.cluster.beforeAppend = () -> hasLeft;
      String write = Fixtures.checkin(1, 1);
      String before =
          "POST /v1/events HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer admin\r\n"
              + "Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(write.length(), write);
      socket.getOutputStream().write((before + START + "\r\n").getBytes(UTF_8));
      socket.shutdownOutput();
      hasLeft.complete(true);
      assertThat(readAll(socket)).contains("HTTP/1.1 400", "the command was dropped");
    }
  }

  @Test
  void oneThatNamesTheLastCommandNeedsNoConnection() throws Exception {
    try (ServedGateway served = new ServedGateway(folder, HttpLimits.forHeap(256 << 20))) {
      assertThat(served.exchange(START + "Content-Length: 11\r\n\r\n{\"after\":1}"))
          .startsWith("HTTP/1.1 202");
    }
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
