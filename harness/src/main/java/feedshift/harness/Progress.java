package feedshift.harness;

import java.io.PrintStream;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.Supplier;

/** Lines that tell the person at the terminal what is happening. */
final class Progress {
  private static final long TICK_NANOS = Duration.ofSeconds(5).toNanos();

  private final PrintStream out;
  private final long started = System.nanoTime();
  private long lastLine = started;

  Progress(PrintStream out) {
    this.out = out;
  }

  synchronized void say(String line) {
    lastLine = System.nanoTime();
    String clock =
        LocalTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("HH:mm:ss"));
    out.printf(Locale.ROOT, "%s %6.1fs  %s%n", clock, (lastLine - started) / 1e9, line);
  }

  /** Says the line only if nothing was said for a while. */
  synchronized void tick(Supplier<String> line) {
    if (System.nanoTime() - lastLine >= TICK_NANOS) {
      say("  " + line.get());
    }
  }
}
