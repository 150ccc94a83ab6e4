package feedshift.gateway;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Just enough HTTP to read from this gateway. A library client would take the compiler's time, and
 * Netty's would teach it the wrong types at the server's own call sites.
 */
final class RehearsalClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final String NEXT = "\"next\":\"";

  private final Socket socket;
  private final InputStream in;
  private final String token;
  private String sessionHeader = "";
  private String body = "";

  RehearsalClient(InetSocketAddress address, String token) throws IOException {
    this.token = token;
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** Throws unless the gateway could answer, since one in trouble has better things to do. */
  void get(String path) throws IOException {
    String request =
        "GET "
            + path
            + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
            + token
            + "\r\n"
            + sessionHeader
            + "\r\n";
    socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    String status = line();
    if (status.startsWith("HTTP/1.1 5") || status.startsWith("HTTP/1.1 401")) {
      throw new IOException(status);
    }
    int length = 0;
    for (String header = line(); !header.isEmpty(); header = line()) {
      String name = header.substring(0, header.indexOf(':'));
      if (name.equalsIgnoreCase("content-length")) {
        length = Integer.parseInt(header.substring(name.length() + 1).strip());
      } else if (name.equalsIgnoreCase(Session.HEADER)) {
        sessionHeader = header + "\r\n";
      }
    }
    body = new String(in.readNBytes(length), StandardCharsets.ISO_8859_1);
  }

  /** The cursor in the last answer, if it had one. */
  @Nullable String nextCursor() {
    int start = body.indexOf(NEXT, Math.max(0, body.lastIndexOf(']')));
    return start < 0 ? null : body.substring(start + NEXT.length(), body.lastIndexOf('"'));
  }

  void forgetSession() {
    sessionHeader = "";
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
