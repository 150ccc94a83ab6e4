package feedshift.log.recovery;

import feedshift.consensus.RaftGroups;
import feedshift.consensus.segment.ClosedLog;
import feedshift.log.partition.Partition;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names of the folders that refills have set aside. A folder is marked by its name, since it
 * may not be possible to write in it.
 */
public final class OldLogFolders {
  private static final Logger LOG = LoggerFactory.getLogger(OldLogFolders.class);
  private static final String CARRIED_OVER = ".carried-over";
  private static final String NAME = "before-refill-\\w+-log-(\\d{1,9})";
  private static final Pattern PENDING = Pattern.compile(NAME);
  private static final String ENDING = "\\.(carried-over|given-up)";
  private static final Pattern DONE = Pattern.compile("(" + NAME + ")" + ENDING);
  private static final Pattern ANY = Pattern.compile(NAME + "(" + ENDING + ")?");

  private OldLogFolders() {}

  /** Whether a replica's folder has a log, shows that it has had one, or cannot be read. */
  public static boolean holdsLog(Disk folder) {
    try {
      return ReachedMark.in(folder) > 0
          || (folder.list().contains("raft") && ClosedLog.hasTraceOfEntries(folder.folder("raft")));
    } catch (UncheckedIOException | DamagedData _) {
      return true;
    }
  }

  /** Renames a replica's folder, so that its events are saved again in a lineage. */
  public static void setAside(Disk disk, String folder, long lineage) {
    String aside = "before-refill-%x-%s".formatted(lineage, folder);
    LOG.info("Setting {} aside as {}", folder, aside);
    renameToFree(disk, folder, aside);
    disk.sync();
  }

  /** Whether a folder's name says that all its events have been saved again. */
  public static boolean isCarriedOver(String name) {
    return name.endsWith(CARRIED_OVER);
  }

  /** Whether a disk has a log of a partition whose events a lineage may still lack. */
  public static boolean hasPending(Disk disk, int partition, long lineage) {
    // In this order, a folder that is set aside in between is not missed.
    return hasLogOfOtherLineage(disk, partition, lineage)
        || !pending(disk, number -> number == partition).isEmpty();
  }

  /** Whether a partition's own folder has yet to be set aside. */
  public static boolean hasLogOfOtherLineage(Disk disk, int partition, long lineage) {
    String name = Partition.folderName(partition);
    return disk.list().contains(name)
        && holdsLog(disk.folder(name))
        && RaftGroups.lineageIn(disk.folder(name).folder("raft")) != lineage;
  }

  /** Has the folders of earlier refills read again, since their events may be lost once more. */
  public static void unmarkAll(Disk disk) {
    disk.list().forEach(name -> unmark(disk, name));
  }

  public static void unmark(Disk disk, String name) {
    Matcher done = DONE.matcher(name);
    if (done.matches()) {
      renameToFree(disk, name, done.group(1));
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
    renameToFree(disk, name, name + (hasLoss ? ".given-up" : CARRIED_OVER));
    disk.sync();
  }

  /** An operator may bring two folders under one name, and they may hold different events. */
  private static void renameToFree(Disk disk, String from, String wanted) {
    List<String> taken = disk.list();
    String to = wanted;
    for (int copy = 2; taken.contains(to); copy++) {
      to = wanted.replaceFirst("-(log-|control)", "_" + copy + "-$1");
    }
    disk.rename(from, to);
  }
}
