package feedshift.log.archive;

import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archive.Ownership;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells an upgrade from a copy, in an archive that has no claims yet. Releases up to 0.9.1 make
 * none, but their probe is as good: each running node writes it again every minute.
 */
final class EarlierOwner {
  static final Duration WATCH = ArchiveProbe.PERIOD.plusSeconds(15);

  /** A peer that has just started needs a moment to find that its folder is a copy. */
  private static final int ROUNDS_WITH_A_PEER = 4;

  private record Sighting(long writtenAt, long nanoTime) {}

  private final Host host;
  private final Layout layout;
  private final Archive archive;
  private volatile Sighting first = new Sighting(0, 0);

  /** When each silent peer's probe was written, as of the last round. */
  private final Map<Integer, Long> ofSilentPeers = new HashMap<>();

  private int roundsWithAPeer;

  EarlierOwner(Host host, Layout layout, Archive archive) {
    this.host = host;
    this.layout = layout;
    this.archive = archive;
  }

  /**
   * Whether a node that has never held a claim may make its data center's first.
   *
   * @param answering the log nodes of its data center that have answered in this round
   */
  Ownership judge(Set<Integer> answering) {
    long now = host.nanoTime();
    long writtenAt = probedAt(host.node());
    if (writtenAt == 0) {
      // A new node leaves the first claim to those that can be judged.
      return logNodes().allMatch(node -> probedAt(node) == 0) ? Ownership.OWNED : Ownership.FOREIGN;
    }
    if (first.writtenAt() == 0) {
      first = new Sighting(writtenAt, host.nanoTime());
    }
    // Another folder's node has written the probe, if this one did not exist or run then.
    if (writtenAt < host.disk().createdAt() || writtenAt != first.writtenAt()) {
      return Ownership.FOREIGN;
    }
    if (hasSilentPeerProbed(answering)) {
      first = new Sighting(writtenAt, host.nanoTime());
    }
    roundsWithAPeer = answering.isEmpty() ? 0 : roundsWithAPeer + 1;
    return now - first.nanoTime() < WATCH.toNanos() || roundsWithAPeer < ROUNDS_WITH_A_PEER
        ? Ownership.AWAITED
        : Ownership.OWNED;
  }

  /** Whether the earlier release has ever run under this node's name. */
  boolean knewThisNode() {
    return probedAt(host.node()) != 0;
  }

  /** Whether it has stopped under all names of this data center. */
  boolean hasStopped() {
    return logNodes().allMatch(node -> host.wallMillis() - probedAt(node) > WATCH.toMillis());
  }

  /**
   * A peer that answers watches its own probe, or is yet to be upgraded and writes it. A silent one
   * may run in the original alone, or only be cut off, so its probe delays and does not refuse.
   */
  private boolean hasSilentPeerProbed(Set<Integer> answering) {
    Map<Integer, Long> seen = new HashMap<>();
    logNodes()
        .filter(node -> node != host.node())
        .filter(node -> !answering.contains(node) || ofSilentPeers.containsKey(node))
        .forEach(node -> seen.put(node, probedAt(node)));
    boolean hasProbed = !seen.entrySet().containsAll(ofSilentPeers.entrySet());
    ofSilentPeers.putAll(seen);
    ofSilentPeers.keySet().removeAll(answering);
    return hasProbed;
  }

  private IntStream logNodes() {
    return Arrays.stream(layout.nodes(layout.node(host.node()).dc(), Role.LOG));
  }

  private long probedAt(int node) {
    return ArchiveProbe.lastOfEarlierRelease(archive, layout.nameOf(node));
  }
}
