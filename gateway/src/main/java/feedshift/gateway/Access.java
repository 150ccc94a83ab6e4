package feedshift.gateway;

import feedshift.core.ClusterConfig;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;

/** Checks bearer tokens, in a time that does not depend on the right ones. */
final class Access {
  private static final String SCHEME = "Bearer ";

  private final byte[] appToken;
  private final byte[] adminToken;

  Access(ClusterConfig config) {
    appToken = config.appToken().getBytes(StandardCharsets.UTF_8);
    adminToken = config.adminToken().getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Whether the request has the admin token. It throws a {@link Problem} if it has neither token.
   */
  boolean isAdmin(Request request) {
    String header = request.header("authorization");
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Problem(401, "send the header Authorization: Bearer TOKEN");
    }
    byte[] token = header.substring(SCHEME.length()).strip().getBytes(StandardCharsets.UTF_8);
    boolean admin = MessageDigest.isEqual(token, adminToken);
    boolean app = MessageDigest.isEqual(token, appToken);
    if (token.length == 0 || !(admin || app)) {
      throw new Problem(401, "the token is wrong");
    }
    return admin;
  }
}
