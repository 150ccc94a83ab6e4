package feedshift.log.seats;

import feedshift.log.recovery.OldLogFolders;
import feedshift.runtime.Disk;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A log node's files of partitions in which it has no replica, so that nothing erases in them. */
public final class Leftovers {
  private static final Pattern NAME =
      Pattern.compile("(?:before-refill-\\w+-|cut-off-)?log-(\\d{1,9})(?:[-.].*)?");

  /** A name in the data folder. */
  public record Leftover(String name, int partition) {
    /** Whether it is a log's folder, and not a file of events that were cut off. */
    public boolean isFolder() {
      return !name.startsWith("cut-off-");
    }
  }

  private Leftovers() {}

  public static List<Leftover> on(Disk disk, IntPredicate hasNoReplica) {
    return disk.list().stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> new Leftover(name.group(), Integer.parseInt(name.group(1))))
        .filter(leftover -> hasNoReplica.test(leftover.partition()))
        .toList();
  }

  /** Whether a replica's folder cannot hold an event that is nowhere else. */
  public static boolean isSpare(Disk folder) {
    return SpareMark.isIn(folder) || !OldLogFolders.holdsLog(folder);
  }
}
