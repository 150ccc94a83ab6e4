package feedshift.cli.dev;

import feedshift.host.os.ProcessClock;
import java.time.Duration;

/** Stops the nodes' clock while no app calls, so that an idle server spares a laptop's battery. */
final class Doze {
  /** It is longer than any call waits between two of its bytes. */
  private static final Duration AFTER_TRAFFIC = Duration.ofSeconds(15);

  /** Merges and erasure go on in these moments. */
  private static final Duration FOR_UPKEEP = Duration.ofMillis(50);

  static final Duration UPKEEP_PERIOD = Duration.ofSeconds(2);

  private Doze() {}

  static void wake() {
    ProcessClock.SHARED.runFor(AFTER_TRAFFIC);
  }

  static void allowUpkeep() {
    ProcessClock.SHARED.runFor(FOR_UPKEEP);
  }
}
