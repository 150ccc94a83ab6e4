package feedshift.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * When the data centers were apart: the link was cut, as whoever cut it wrote down, or one of them
 * was down. Probes of the other data center are judged against this once the traffic has stopped.
 */
final class Partitions {
  private static final Pattern LINE = Pattern.compile("(cut|healed)\\s+(\\d{9,10}(?:\\.\\d+)?)");
  private static final long CATCH_UP_NANOS = 10_000_000_000L;
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** Like a probe's times, these are nanoseconds since the round began. */
  private record Span(long cut, long healed) {}

  private final List<Span> spans = new ArrayList<>();
  private final List<Span> outages = new ArrayList<>();

  /** Takes lines of "cut" or "healed", each with a Unix time in seconds. */
  Partitions(List<String> lines, long roundStartMs) {
    for (String line : lines.stream().filter(line -> !line.isBlank()).toList()) {
      Matcher words = LINE.matcher(line.strip());
      boolean isCut = !spans.isEmpty() && spans.getLast().healed() == NEVER;
      if (!words.matches() || words.group(1).equals("healed") != isCut) {
        throw new RunFailed(
            "--partitions expected \"%s UNIX_SECONDS\", not \"%s\""
                .formatted(isCut ? "healed" : "cut", line));
      }
      long at = (long) ((Double.parseDouble(words.group(2)) * 1000 - roundStartMs) * 1e6);
      spans.add(isCut ? new Span(spans.removeLast().cut(), at) : new Span(at, NEVER));
    }
  }

  /** A file that nobody has written means that the link was never cut. */
  static Partitions read(Path file, long roundStartMs) {
    try {
      return new Partitions(
          Files.exists(file) ? Files.readAllLines(file) : List.of(), roundStartMs);
    } catch (IOException e) {
      throw new RunFailed("cannot read " + file, e);
    }
  }

  /** Adds a partition that bench played itself. */
  void add(long cut, long healed) {
    spans.add(new Span(cut, healed));
  }

  /** Adds a time when a data center was down, which looks to the other like a cut link. */
  void add(FaultCosts.Outage outage) {
    outages.add(new Span(outage.began(), outage.ended()));
  }

  /**
   * Judges the probes. One that a partition or an outage delayed has until 10 s after its end, and
   * is left out of the usual freshness figures.
   *
   * @return the most seconds from a heal until a delayed post showed
   */
  double judge(List<Probes.Outcome> probes, Rig rig) {
    long catchUp = 0;
    List<Span> all =
        Stream.concat(spans.stream(), outages.stream())
            .sorted(Comparator.comparingLong(Span::cut))
            .toList();
    for (Probes.Outcome probe : probes) {
      long deadline = probe.savedAt() + Probes.PROMISE_NANOS;
      long healed = Long.MIN_VALUE;
      boolean isOutage = false;
      for (Span span : all) {
        boolean delayed =
            span.cut() <= Math.min(deadline, probe.endedAt())
                && probe.savedAt() < span.healed() + CATCH_UP_NANOS;
        if (delayed) {
          healed = span.healed();
          isOutage = outages.contains(span);
          deadline = Math.max(deadline, healed + CATCH_UP_NANOS);
        }
      }
      if (healed == Long.MIN_VALUE) {
        probe.measure(rig);
      } else if (!probe.found()) {
        catchUp = Measurements.FAILED_NANOS;
      } else if (!isOutage
          && (probe.savedAt() < healed || probe.isStaleAt(probe.savedAt() + 1_000_000_000))) {
        catchUp = Math.max(catchUp, probe.endedAt() - healed);
      }
      probe.judge(rig, deadline);
    }
    return catchUp / 1e9;
  }
}
