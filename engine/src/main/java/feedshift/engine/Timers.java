package feedshift.engine;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Map;
import java.util.WeakHashMap;

/** One timer loop for all of a node's stores, since stores come and go but a loop never ends. */
final class Timers {
  /** A loop refers to its host, so a strong value would keep every dead host in memory. */
  private static final Map<Host, WeakReference<Loop>> LOOPS = new WeakHashMap<>();

  private Timers() {}

  static synchronized Loop of(Host host) {
    WeakReference<Loop> known = LOOPS.get(host);
    Loop loop = known == null ? null : known.get();
    if (loop == null) {
      loop = start(host);
      LOOPS.put(host, new WeakReference<>(loop));
    }
    return loop;
  }

  private static Loop start(Host host) {
    Loop loop = host.newLoop("row-timers");
    // A pending timer keeps the loop alive with its host, so that no run depends on the collector.
    loop.execute(() -> loop.every(Duration.ofDays(1), () -> {}));
    return loop;
  }
}
