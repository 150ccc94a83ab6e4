package feedshift.core.config;

import java.net.IDN;
import java.net.InetAddress;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a machine's name or address may be, so that it works in URLs and certificates too. */
public final class Hosts {
  /** Programs disagree on whether a leading zero means octal, and on fewer than four parts. */
  private static final Pattern IPV4 = Pattern.compile("((0|[1-9]\\d*)\\.){3}(0|[1-9]\\d*)");

  private static final Pattern NAME =
      Pattern.compile("(?=.{1,254}$)(?![\\d.]+$)(\\w[\\w-]{0,62}\\.)*\\w[\\w-]{0,62}\\.?");

  private Hosts() {}

  /**
   * The plain spelling of a host that may stand in quotes or brackets, end in a dot, or have
   * letters outside ASCII. Throws {@link ClusterFile.Invalid} if the text is no host.
   */
  public static String parse(String text) {
    String bare =
        text.replaceFirst("^([\"'])(.*)\\1$", "$2")
            .replaceFirst("^\\[(.*:.*)]$", "$1")
            .replaceFirst("(?<=[^.])\\.$", "");
    try {
      bare = IDN.toASCII(bare);
    } catch (IllegalArgumentException _) {
      throw new ClusterFile.Invalid(whyNot(text));
    }
    // An address's zone names an interface of one machine, and means nothing to the others.
    ClusterRules.require(isValid(bare) && !bare.contains("%") && !bare.endsWith("."), whyNot(text));
    return bare;
  }

  static boolean isValid(String host) {
    if (!host.contains(":") && !IPV4.matcher(host).matches()) {
      return NAME.matcher(host).matches();
    }
    try {
      return !InetAddress.ofLiteral(host.replaceFirst("%[\\w.-]+", "")).isAnyLocalAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  static String whyNot(String text) {
    return "host must be a name or an IP address, without a port, unlike "
        + text.codePoints()
            .mapToObj(c -> c >= ' ' && c <= '~' ? Character.toString(c) : "<U+%04X>".formatted(c))
            .collect(Collectors.joining());
  }
}
