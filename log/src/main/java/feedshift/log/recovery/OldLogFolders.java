package feedshift.log.recovery;

import feedshift.runtime.Disk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of the folders that refills have set aside. A folder is marked by its name, since it
 * may not be possible to write in it.
 */
public final class OldLogFolders {
  private static final String NAME = "before-refill-\\w+-log-(\\d{1,9})";
  private static final String REACHED = "reached-";
  private static final Pattern PENDING = Pattern.compile(NAME);
  private static final String ENDING = "\\.(carried-over|given-up)";
  private static final Pattern DONE = Pattern.compile("(" + NAME + ")" + ENDING);
  private static final Pattern ANY = Pattern.compile(NAME + "(" + ENDING + ")?");

  private OldLogFolders() {}

  /** The name that a refill gives to a Raft log's folder. */
  public static String asideName(long lineage, String folder) {
    return "before-refill-%x-%s".formatted(lineage, folder);
  }

  /** Has the folders of earlier refills read again, since their events may be lost once more. */
  public static void unmarkAll(Disk disk) {
    for (String name : disk.list()) {
      Matcher done = DONE.matcher(name);
      if (done.matches()) {
        renameToFree(disk, name, done.group(1));
      }
    }
  }

  /** The last entry that a partition's derived stores held when its node started, or 0. */
  public static long reachedIn(Disk folder) {
    return folder.list().stream()
        .filter(name -> name.matches(REACHED + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(REACHED.length())))
        .max()
        .orElse(0);
  }

  /** A refill does not open those stores, and must still notice if the log's files are gone. */
  public static void noteReached(Disk folder, long index) {
    try {
      long earlier = reachedIn(folder);
      if (index != earlier) {
        folder.open(REACHED + index).close();
        folder.delete(REACHED + earlier);
        folder.sync();
      }
    } catch (UncheckedIOException _) {
      // The disk is full, and the node must start all the same.
    }
  }

  /** The folders of these partitions whose events have yet to be saved again. */
  public static List<String> pending(Disk disk, IntPredicate partitions) {
    return disk.list().stream()
        .map(PENDING::matcher)
        .filter(name -> name.matches() && partitions.test(Integer.parseInt(name.group(1))))
        .map(Matcher::group)
        .toList();
  }

  /** The folders of a partition, whether their events are saved again or not. */
  public static List<String> allOf(Disk disk, int partition) {
    return disk.list().stream()
        .map(ANY::matcher)
        .filter(name -> name.matches() && Integer.parseInt(name.group(1)) == partition)
        .map(Matcher::group)
        .toList();
  }

  static void markDone(Disk disk, String name, boolean hasLoss) {
    renameToFree(disk, name, name + (hasLoss ? ".given-up" : ".carried-over"));
    disk.sync();
  }

  /** An operator may bring two folders under one name, and they may hold different events. */
  private static void renameToFree(Disk disk, String from, String wanted) {
    List<String> taken = disk.list();
    String to = wanted;
    for (int copy = 2; taken.contains(to); copy++) {
      to = wanted.replace("-log-", "_" + copy + "-log-");
    }
    disk.rename(from, to);
  }
}
