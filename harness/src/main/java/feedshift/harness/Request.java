package feedshift.harness;

import java.net.URI;
import java.time.Duration;

/** An HTTP request for any gateway. A request with no content type is a GET. */
record Request(String path, String token, String contentType, byte[] body, Duration timeout) {
  static Request get(String path, String token, Duration timeout) {
    return new Request(path, token, "", new byte[0], timeout);
  }

  static Request events(byte[] lines, String token, Duration timeout) {
    return new Request("/v1/events", token, "application/x-ndjson", lines, timeout);
  }

  /** One event as a JSON object, as an app sends it. */
  static Request event(byte[] json, String token, Duration timeout) {
    return new Request("/v1/events", token, "application/json", json, timeout);
  }

  /** Names the data center, so that a gateway of the other one refuses it. */
  String head(URI gateway, String dc) {
    boolean get = contentType.isEmpty();
    String content =
        get ? "" : "Content-Type: " + contentType + "\r\nContent-Length: " + body.length + "\r\n";
    return (get ? "GET " : "POST ")
        + target(gateway, dc)
        + " HTTP/1.1\r\nHost: "
        + gateway.getRawAuthority()
        + "\r\nFeedshift-Dc: "
        + dc
        + "\r\nAuthorization: Bearer "
        + token
        + "\r\n"
        + content
        + "\r\n";
  }

  /** The gateway's own path comes first. Gateways of every release heed an admin call's dc. */
  String target(URI gateway, String dc) {
    String base = gateway.getRawPath();
    return (base.endsWith("/") ? base.substring(0, base.length() - 1) : base)
        + path
        + (path.startsWith("/v1/admin/") ? "?dc=" + dc : "");
  }

  @Override
  public String toString() {
    return path; // never the token
  }
}
