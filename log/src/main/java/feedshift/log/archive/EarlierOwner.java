package feedshift.log.archive;

import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archive.Ownership;
import java.time.Duration;
import java.util.Arrays;

/**
 * Tells an upgrade from a copy, in an archive that has no claims yet. Releases up to 0.9.1 make
 * none, but their probe is as good: each running node writes it again every minute.
 */
final class EarlierOwner {
  private static final Duration WATCH = ArchiveProbe.PERIOD.plusSeconds(15);

  private record Sighting(long writtenAt, long nanoTime) {}

  private final Host host;
  private final Layout layout;
  private final Archive archive;
  private volatile Sighting first = new Sighting(0, 0);

  EarlierOwner(Host host, Layout layout, Archive archive) {
    this.host = host;
    this.layout = layout;
    this.archive = archive;
  }

  /** Whether a node that has never held a claim may make its data center's first. */
  Ownership judge() {
    long now = host.nanoTime();
    long writtenAt = probedAt(host.node());
    if (writtenAt == 0) {
      // A new node leaves the first claim to those that can be judged.
      int[] logs = layout.nodes(layout.node(host.node()).dc(), Role.LOG);
      return Arrays.stream(logs).allMatch(node -> probedAt(node) == 0)
          ? Ownership.OWNED
          : Ownership.FOREIGN;
    }
    if (first.writtenAt() == 0) {
      first = new Sighting(writtenAt, host.nanoTime());
    }
    // Another folder's node has written the probe, if this one did not exist or run then.
    if (writtenAt < host.disk().createdAt() || writtenAt != first.writtenAt()) {
      return Ownership.FOREIGN;
    }
    return now - first.nanoTime() < WATCH.toNanos() ? Ownership.AWAITED : Ownership.OWNED;
  }

  private long probedAt(int node) {
    return ArchiveProbe.lastOfEarlierRelease(archive, layout.nameOf(node));
  }
}
