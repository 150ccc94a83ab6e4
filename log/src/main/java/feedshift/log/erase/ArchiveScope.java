package feedshift.log.erase;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.log.partition.Partition;
import feedshift.runtime.archive.Archive;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The parts of the archive that a replica must search. They change when the archive is moved or a
 * node loses a seat, so a pass notes them, and counts only while it has searched them all.
 *
 * @param formerHolders the other nodes whose objects of this partition are among them
 * @param parts their names in a pass's notes
 */
record ArchiveScope(NavigableSet<String> formerHolders, List<String> parts) {
  /** No name in a data folder has a slash. */
  private static final String PREFIX = "archive/";

  static ArchiveScope of(Partition partition) {
    Archive archive = partition.archive();
    if (archive == null) {
      return new ArchiveScope(new TreeSet<>(), List.of());
    }
    NavigableSet<String> others = formerHolders(partition);
    return new ArchiveScope(
        others,
        Stream.concat(Stream.of(""), others.stream())
            .map(node -> PREFIX + archive.location() + "/" + node)
            .toList());
  }

  /** Whether a name in a pass's notes is of a part that is out of scope now. */
  boolean hasLost(String name) {
    return name.startsWith(PREFIX) && !parts.contains(name);
  }

  /**
   * Only the first seat erases in their objects, since several would spoil each other's uploads.
   */
  private static NavigableSet<String> formerHolders(Partition partition) {
    Layout layout = partition.layout();
    Dc home = partition.home();
    NavigableSet<String> names = new TreeSet<>();
    if (partition.seat() == 0
        && (layout.config().logPlanOf(home) != null || !layout.revocations().seats().isEmpty())) {
      LogSeats.Move next = layout.logSeats().next(home, partition.number());
      Arrays.stream(layout.nodes(home, Role.LOG))
          .filter(
              node -> layout.logSeats().seatOf(home, partition.number(), node) == LogSeats.NO_SEAT)
          .filter(node -> next == null || node != next.node())
          .forEach(node -> names.add(layout.nameOf(node)));
    }
    return names;
  }
}
