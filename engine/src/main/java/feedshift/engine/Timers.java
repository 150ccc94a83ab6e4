package feedshift.engine;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** One timer loop for all of a node's stores, since stores come and go but a loop never ends. */
final class Timers {
  /** A host keeps its loops alive. A strong value would in turn keep the host. */
  private static final Map<Host, WeakReference<Loop>> LOOPS = new WeakHashMap<>();

  private Timers() {}

  static synchronized Loop of(Host host) {
    WeakReference<Loop> known = LOOPS.get(host);
    Loop loop = known == null ? null : known.get();
    if (loop == null) {
      loop = host.newLoop("row-timers");
      LOOPS.put(host, new WeakReference<>(loop));
    }
    return loop;
  }
}
