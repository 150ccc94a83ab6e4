package feedshift.gateway.node;

import feedshift.runtime.Host;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The cuts that a gateway is exporting, whose texts must not be erased yet. Thread-safe. */
public final class ExportedCuts {
  /**
   * An export counts until it is closed. Its connection is closed well before it is silent for so
   * long.
   */
  private static final long PATIENCE_NANOS = Duration.ofMinutes(10).toNanos();

  private record Use(long cut, long nanoTime) {}

  private final Host host;
  private final Map<Object, Use> byExport = new ConcurrentHashMap<>();

  ExportedCuts(Host host) {
    this.host = host;
  }

  public void began(Object export, long cut) {
    dropSilent();
    byExport.put(export, new Use(cut, host.nanoTime()));
  }

  /** It has no effect on an export that has ended. */
  public void goesOn(Object export) {
    byExport.computeIfPresent(export, (_, use) -> new Use(use.cut(), host.nanoTime()));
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
