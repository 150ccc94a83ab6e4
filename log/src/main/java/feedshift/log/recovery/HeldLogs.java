package feedshift.log.recovery;

import feedshift.consensus.RaftGroups;
import feedshift.core.api.DcApi;
import feedshift.log.partition.Partition;
import feedshift.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/** Tells whose logs a disk holds, for a refill that has no control to ask. */
public final class HeldLogs {
  private HeldLogs() {}

  /** It includes those that are set aside, since a refill reads them all. */
  public static DcApi.HeldLogs on(Disk disk, int partitions) {
    List<DcApi.HeldLog> held = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      List<String> names = new ArrayList<>(OldLogFolders.allOf(disk, partition));
      names.add(Partition.folderName(partition));
      for (String name : names) {
        if (disk.list().contains(name) && OldLogFolders.holdsLog(disk.folder(name))) {
          ServedMark.Mark mark = ServedMark.readIn(disk.folder(name));
          long lineage = RaftGroups.lineageIn(disk.folder(name).folder("raft"));
          held.add(
              new DcApi.HeldLog(
                  partition, lineage, mark == null ? 0 : mark.refills(), mark == null));
        }
      }
    }
    return new DcApi.HeldLogs(held);
  }
}
