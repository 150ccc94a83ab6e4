package feedshift.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What happened in one run: its faults and the nodes' log lines, in simulated time. */
final class Diary {
  private final SimWorld world;
  private final long startNanos;
  private final List<String> lines = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();

  Diary(SimWorld world) {
    this.world = world;
    startNanos = world.nanoTime();
  }

  long nanos() {
    return world.nanoTime() - startNanos;
  }

  void note(String line) {
    lines.add(nanos() / 1_000_000 + " ms  " + line);
  }

  void count(String what, long times) {
    counts.merge(what, times, Long::sum);
  }

  /** How often each kind of fault, log line and file occurred. */
  Map<String, Long> counts() {
    return counts;
  }

  String text() {
    return String.join("\n", lines);
  }

  /** A future can catch the simulator's own signal. A real machine without power logs nothing. */
  private static boolean isOfPowerCut(ILoggingEvent event) {
    return event.getThrowableProxy() != null
        && event.getThrowableProxy().getClassName().equals(SimDisk.PowerCut.class.getName());
  }

  /** Only a bug makes a node log an error, so one fails the run. */
  void log(ILoggingEvent event) {
    note("    " + event.getFormattedMessage());
    count("log: " + event.getMessage(), 1);
    if (event.getLevel().isGreaterOrEqual(Level.ERROR) && !isOfPowerCut(event)) {
      String error =
          event.getFormattedMessage()
              + "\n"
              + ThrowableProxyUtil.asString(event.getThrowableProxy());
      world.after(
          Duration.ZERO,
          () -> {
            throw new AssertionError("a node logged an error: " + error);
          });
    }
  }
}
