package feedshift.log.archive;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * How far one process of a log node has renewed its claim. Owners pass on the runs that they know,
 * so a cluster knows its own past, and a copy knows nothing of what its original has done since.
 */
public record Run(long id, long stamp) {
  private static final int MOST_KNOWN = 1024;

  boolean isAmong(List<Run> known) {
    return known.stream().anyMatch(it -> it.id == id && it.stamp >= stamp);
  }

  /** This run, and then the latest of the others, each at its highest stamp. */
  List<Run> before(Stream<Run> others) {
    Set<Long> ids = new HashSet<>();
    return Stream.concat(
            Stream.of(this), others.sorted(Comparator.comparingLong(Run::stamp).reversed()))
        .filter(it -> ids.add(it.id))
        .limit(MOST_KNOWN)
        .toList();
  }
}
