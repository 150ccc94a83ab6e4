package feedshift.gateway.http;

import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The header that says where a slow request's time went. */
public final class ServerTiming {
  public static final String HEADER = "Server-Timing";

  private static final long SLOW_NANOS = 100_000;
  private static final long LEAST_SHOWN_NANOS = 50_000;

  private ServerTiming() {}

  /**
   * Gives the header's value in milliseconds, or null if the request was not slow.
   *
   * @param stages the last one is for the collector's pauses
   * @param nanos the time of each stage, which this changes
   * @param pausedMillis how long the collector stopped this process during the request
   */
  public static @Nullable String of(Enum<?>[] stages, long[] nanos, long pausedMillis) {
    long whole = 0;
    int longest = 0;
    for (int stage = 0; stage < nanos.length; stage++) {
      whole += nanos[stage];
      longest = nanos[stage] > nanos[longest] ? stage : longest;
    }
    if (whole < SLOW_NANOS) {
      return null;
    }
    // A pause lengthens whichever stage it falls in, which is most likely the longest.
    long paused = Math.min(nanos[longest], pausedMillis * 1_000_000);
    nanos[longest] -= paused;
    nanos[nanos.length - 1] += paused;

    StringJoiner header = new StringJoiner(", ");
    for (int stage = 0; stage < nanos.length; stage++) {
      if (nanos[stage] >= LEAST_SHOWN_NANOS) {
        long tenths = Math.round(nanos[stage] / 1e5);
        String label = stages[stage].name().toLowerCase(Locale.ROOT);
        header.add(label + ";dur=" + tenths / 10 + "." + tenths % 10);
      }
    }
    return header.toString();
  }
}
