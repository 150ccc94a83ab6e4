package feedshift.store.space;

import feedshift.core.api.Cut;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.engine.CacheLoans;
import feedshift.runtime.Host;

/**
 * Has a row node that waits for its first copies touch the memory that their replay will use. A
 * virtual machine's first touch costs about 2 s a GB, which is a tenth of what a fetch computes.
 * See journal/a-fetch-without-idle-cores.md.
 */
public final class IdleMemory {
  /** About what one copy's sorts take for each event. */
  private static final int BYTES_PER_EVENT = 48;

  private static final long STEP_BYTES = 64 << 20;

  private final Host host;
  private final double share;
  private long touchedBytes;

  public IdleMemory(Host host, Layout layout) {
    this.host = host;
    int rowNodes = layout.nodes(layout.node(host.node()).dc(), Role.ROW).length;
    share = (double) layout.config().rowCopies() / Math.max(1, rowNodes);
  }

  /** Takes whether the node has no copies, and a machine to itself. */
  public void follow(Cut newest, boolean isIdle) {
    long wanted = Math.min(host.cacheBytes(), (long) (share * BYTES_PER_EVENT * newest.events()));
    if (!isIdle) {
      touchedBytes = 0;
    } else if (wanted - touchedBytes >= STEP_BYTES) {
      touchedBytes += STEP_BYTES;
      host.background().execute(() -> CacheLoans.of(host).prepare(STEP_BYTES));
    }
  }
}
