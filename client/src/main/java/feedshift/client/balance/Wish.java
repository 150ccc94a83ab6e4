package feedshift.client.balance;

import feedshift.client.balance.Balancer.Traffic;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway's last answer said about the requests that it wants.
 *
 * @param kind the requests that it is meant for, or null for both
 */
record Wish(@Nullable String kind, int reads, int writes) {
  static final int FULL = 100;
  static final Wish ANY = new Wish(null, FULL, FULL);

  private static final Pattern WEIGHTS = Pattern.compile("reads=(\\d{1,3}), ?writes=(\\d{1,3})\\b");

  /** A gateway before release 0.11.0 names no weights, and wants a full share or none. */
  static Wish of(UnaryOperator<@Nullable String> headers) {
    String kind = headers.apply("Feedshift-Serves");
    Matcher weights = WEIGHTS.matcher(String.valueOf(headers.apply("Feedshift-Weights")));
    if (weights.lookingAt()) {
      return new Wish(kind, Integer.parseInt(weights.group(1)), Integer.parseInt(weights.group(2)));
    }
    int weight = headers.apply("Feedshift-Avoid") == null ? FULL : 0;
    return new Wish(
        kind, fits(kind, Traffic.READS) ? weight : 0, fits(kind, Traffic.WRITES) ? weight : 0);
  }

  int weight(Traffic traffic) {
    return traffic == Traffic.READS ? reads : writes;
  }

  boolean isMeantFor(Traffic traffic) {
    return fits(kind, traffic);
  }

  /** Whether it wants less than a full share of the requests that it is meant for. */
  boolean asksForRelief() {
    return weight(isMeantFor(Traffic.READS) ? Traffic.READS : Traffic.WRITES) < FULL;
  }

  private static boolean fits(@Nullable String kind, Traffic traffic) {
    return kind == null || kind.equals(traffic.word);
  }
}
