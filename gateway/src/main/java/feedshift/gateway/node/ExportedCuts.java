package feedshift.gateway.node;

import feedshift.runtime.Host;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The cuts that a gateway is exporting, whose texts must not be erased yet. Thread-safe. */
public final class ExportedCuts {
  /** An export whose client takes nothing for so long holds nothing back, and may break off. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  private record Use(long cut, long nanoTime) {}

  private final Host host;
  private final Map<Object, Use> byExport = new ConcurrentHashMap<>();

  ExportedCuts(Host host) {
    this.host = host;
  }

  public void goesOn(Object export, long cut) {
    dropSilent();
    byExport.put(export, new Use(cut, host.nanoTime()));
  }

  public void ended(Object export) {
    byExport.remove(export);
  }

  /** {@link Long#MAX_VALUE} if there is none. */
  public long oldest() {
    dropSilent();
    return byExport.values().stream().mapToLong(Use::cut).min().orElse(Long.MAX_VALUE);
  }

  private void dropSilent() {
    byExport.values().removeIf(use -> host.nanoTime() - use.nanoTime() > PATIENCE_NANOS);
  }
}
