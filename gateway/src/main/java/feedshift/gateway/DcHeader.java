package feedshift.gateway;

import feedshift.core.config.Dc;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.http.Response;

/**
 * The header {@code Feedshift-Dc}. A proxy may lead a URL to either data center, so a request can
 * name the one that it means, and every answer names the one that gave it.
 */
public final class DcHeader {
  public static final String NAME = "Feedshift-Dc";
  public static final int MISDIRECTED = 421;

  private DcHeader() {}

  /** Throws a {@link Problem} if the request means another data center than the one it reaches. */
  static void require(Request request, Dc reached) {
    String meant = request.header("feedshift-dc");
    if (meant == null || meant.equals(reached.toString())) {
      return;
    }
    if (!meant.equals(reached.other().toString())) {
      throw Problem.invalid(NAME, "must be east or west");
    }
    throw new Problem(
        MISDIRECTED,
        "this call is meant for the %s, but has reached the %s".formatted(meant, reached),
        -1,
        NAME);
  }

  /** Names the data center, unless the answer was relayed and has the other's name already. */
  static Response sign(Response response, Dc dc) {
    response.headers().putIfAbsent(NAME, dc.toString());
    return response;
  }
}
