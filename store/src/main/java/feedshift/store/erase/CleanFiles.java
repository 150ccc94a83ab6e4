package feedshift.store.erase;

import feedshift.core.api.Positions;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.engine.RowStore;
import feedshift.runtime.Disk;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out through which positions a store node's files are clean. A merge drops a deleted text,
 * but its inputs stay while they are read, and scratch files and saved fetches hold texts too. So
 * merged positions count once every such file that was there beside them has gone. It waits for the
 * disk.
 */
final class CleanFiles {
  /** Readers let go of a replaced file well within this time. */
  private static final Duration LASTING = Duration.ofSeconds(30);

  /** Positions that count once these files have gone. */
  private record Claim(long[] positions, Set<String> strays, long nanoTime) {}

  private final StoreNode node;
  private List<ShardReplica> copies = List.of();
  private @Nullable Claim claim;
  private long[] clean;

  CleanFiles(StoreNode node) {
    this.node = node;
    clean = new long[node.layout().streams()];
  }

  /** How much of each stream a row copy has summed up in one file. */
  static long[] mergedThrough(ShardReplica copy, Layout layout) {
    return Mark.decode(((RowStore) copy.store).mergedPosition(), layout).positions();
  }

  /** Takes all of the node's row copies. */
  synchronized long[] through(List<ShardReplica> rowCopies) {
    if (!rowCopies.equals(copies)) {
      // A new copy may have taken texts from a log or a sibling that had yet to erase them.
      copies = rowCopies;
      claim = null;
      clean = new long[clean.length];
    }
    settle();
    if (claim == null) {
      long[] all = new long[clean.length];
      Arrays.fill(all, Long.MAX_VALUE);
      long[] merged =
          copies.stream()
              .map(copy -> mergedThrough(copy, node.layout()))
              .reduce(all, Positions::min);
      claim = new Claim(merged, strays(), node.host().nanoTime());
      // With no copy, no position tells later scratch files from those that count.
      clean = copies.isEmpty() ? new long[clean.length] : clean;
      settle();
    }
    return clean;
  }

  /** Names a file that has been waited for too long, or is empty. */
  synchronized String obstacle() {
    return claim == null || node.host().nanoTime() - claim.nanoTime() < LASTING.toNanos()
        ? ""
        : claim.strays().stream()
            .sorted()
            .findFirst()
            .map(name ->
                "texts may be left in "
                    + name
                    + ": delete that, unless the node has made it and still works with it")
            .orElse("");
  }

  private void settle() {
    if (claim == null) {
      return;
    }
    claim.strays().retainAll(strays());
    if (claim.strays().isEmpty()) {
      if (!Arrays.equals(clean, claim.positions())) {
        copies.forEach(copy -> ((RowStore) copy.store).syncFolder());
      }
      clean = claim.positions();
      claim = null;
    }
  }

  private Set<String> strays() {
    Set<String> strays = new HashSet<>();
    Disk disk = node.host().disk();
    if (node.role() == Role.LIST) {
      disk.folder("list-scratch").list().forEach(name -> strays.add("list-scratch/" + name));
      return strays;
    }
    Disk rows = disk.folder("rows");
    // Whatever is not known to be harmless counts, so a new kind of file cannot go unnoticed.
    rows.list().stream()
        .filter(name -> !name.matches("scratch|verified-\\d+"))
        .forEach(name -> strays.add("rows/" + name));
    rows.folder("scratch").list().forEach(name -> strays.add("rows/scratch/" + name));
    for (ShardReplica copy : copies) {
      String folder = "rows/shard-" + copy.shard;
      strays.remove(folder);
      ((RowStore) copy.store).strayFiles().forEach(name -> strays.add(folder + "/" + name));
    }
    return strays;
  }
}
