package feedshift.harness;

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

  String head(String host) {
    boolean get = contentType.isEmpty();
    String content =
        get ? "" : "Content-Type: " + contentType + "\r\nContent-Length: " + body.length + "\r\n";
    return (get ? "GET " : "POST ")
        + path
        + " HTTP/1.1\r\nHost: "
        + host
        + "\r\nAuthorization: Bearer "
        + token
        + "\r\n"
        + content
        + "\r\n";
  }

  @Override
  public String toString() {
    return path; // never the token
  }
}
