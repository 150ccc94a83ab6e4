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
  private boolean silent;

  Progress(PrintStream out) {
    this.out = out;
  }

  synchronized void say(String line) {
    if (silent) {
      return;
    }
    lastLine = System.nanoTime();
    String clock =
        LocalTime.now(ZoneId.systemDefault()).format(DateTimeFormatter.ofPattern("HH:mm:ss"));
    out.printf(Locale.ROOT, "%s %6.1fs  %s%n", clock, (lastLine - started) / 1e9, line);
  }

  /** Says the line only if nothing was said for a while. */
  void tick(Supplier<String> line) {
    if (claimTick()) {
      say("  " + line.get()); // outside the lock, since the supplier may take others
    }
  }

  /** Says a line, and nothing after it. */
  synchronized void sayLast(String line) {
    say(line);
    silent = true;
  }

  private synchronized boolean claimTick() {
    long now = System.nanoTime();
    if (now - lastLine < TICK_NANOS) {
      return false;
    }
    lastLine = now;
    return true;
  }
}
