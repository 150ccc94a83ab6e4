package feedshift.log.recovery;

import feedshift.core.api.LogApi;
import feedshift.log.seats.Leftovers;
import feedshift.runtime.Disk;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The logs that a refill has set aside on a node with no seat, where no {@link
 * DivergedEventReplayer} reads them. They may have taken writes on old disks, so the refill names
 * them. Safe on any thread.
 */
public final class StrandedLogs {
  private static final String OBSTACLE =
      "its seat has moved: move it to a node that has its partition now, and restart that one";

  private final Disk disk;
  private final List<String> pending = new CopyOnWriteArrayList<>();

  public StrandedLogs(Disk disk, boolean hasSeats) {
    this.disk = disk;
    OldLogFolders.pending(disk, _ -> !hasSeats).stream()
        .filter(name -> !Leftovers.isSpare(disk.folder(name)))
        .forEach(pending::add);
  }

  public boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Takes an operator's orders, and tells what is left. It waits for the disk while any is. */
  public synchronized List<LogApi.OldLog> follow(LogApi.OldLogOrders orders) {
    for (String name : List.copyOf(pending)) {
      if (!disk.list().contains(name)) {
        pending.remove(name);
      } else if (orders.acceptLoss().contains(name)) {
        OldLogFolders.markDone(disk, name, true);
        pending.remove(name);
      }
    }
    return pending.stream().map(name -> new LogApi.OldLog(name, OBSTACLE, false)).toList();
  }
}
