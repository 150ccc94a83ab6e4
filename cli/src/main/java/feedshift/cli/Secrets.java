package feedshift.cli;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Fresh tokens, and the id, for a new cluster. */
final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  static String next() {
    byte[] bytes = new byte[24];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
