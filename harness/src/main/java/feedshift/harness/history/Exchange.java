package feedshift.harness.history;

import java.util.Locale;

/** A call and its outcome. Times are microseconds on one clock that never goes back. */
public record Exchange(Call call, String gateway, long start, long end, Reply reply) {
  public static final long SECOND = 1_000_000;

  int dc() {
    return call.dc();
  }

  String summary() {
    return "%s..%s %s %s%s"
        .formatted(
            seconds(start),
            seconds(end),
            gateway,
            call.path().replaceFirst("(?<=.{100}).+", "..."),
            call.session() == null ? "" : " (in a session)");
  }

  static String seconds(long micros) {
    return micros == Fate.NEVER
        ? "never"
        : String.format(Locale.ROOT, "%.3f", micros / (double) SECOND);
  }
}
