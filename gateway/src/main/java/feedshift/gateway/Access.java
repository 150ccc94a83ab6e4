package feedshift.gateway;

import feedshift.core.ClusterConfig;
import feedshift.core.Layout;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;

/** Checks bearer tokens, in a time that does not depend on the right ones. One loop uses it. */
final class Access {
  private static final String SCHEME = "Bearer ";

  /** The tokens of one version of the cluster file: the current ones, then any previous ones. */
  private record Accepted(ClusterConfig config, byte[][] app, byte[][] admin) {}

  private final Layout layout;
  private Accepted accepted;

  Access(Layout layout) {
    this.layout = layout;
    accepted = accepted(layout.config());
  }

  /**
   * Whether the request has the admin token. It throws a {@link Problem} if it has neither token.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean isAdmin(Request request) {
    String header = request.header("authorization");
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Problem(401, "send the header Authorization: Bearer TOKEN");
    }
    if (accepted.config() != layout.config()) {
      accepted = accepted(layout.config());
    }
    byte[] token = bytes(header.substring(SCHEME.length()).strip());
    boolean admin = isAmong(token, accepted.admin());
    boolean app = isAmong(token, accepted.app());
    if (token.length == 0 || !(admin || app)) {
      throw new Problem(401, "the token is wrong");
    }
    return admin;
  }

  private static boolean isAmong(byte[] token, byte[][] right) {
    boolean found = false;
    for (byte[] candidate : right) {
      found |= MessageDigest.isEqual(token, candidate);
    }
    return found;
  }

  private static Accepted accepted(ClusterConfig config) {
    List<ClusterConfig.Tokens> all =
        config.previous() == null
            ? List.of(config.tokens())
            : List.of(config.tokens(), config.previous());
    return new Accepted(
        config,
        all.stream().map(tokens -> bytes(tokens.appToken())).toArray(byte[][]::new),
        all.stream().map(tokens -> bytes(tokens.adminToken())).toArray(byte[][]::new));
  }

  private static byte[] bytes(String token) {
    return token.getBytes(StandardCharsets.UTF_8);
  }
}
