package feedshift.log.recovery;

import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.ClosedLog;
import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.core.config.Layout;
import feedshift.core.watch.DcWatch;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.Partition;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Saves again the events of a node's old logs that none of its replicas reads, as when their seats
 * have moved. They are read where they lie, and compared with the log of the partition's leader.
 * One thread uses it, but for the methods that say otherwise.
 */
public final class StrandedLogs {
  private record Job(DivergedEventReplayer logs, CutOffEvents cutOff) {}

  private final Host host;
  private final Layout layout;
  private final IntFunction<Partition> partitions;
  private final List<Job> jobs = new CopyOnWriteArrayList<>();
  private @Nullable DcWatch watch;

  public StrandedLogs(Host host, Layout layout, IntFunction<Partition> partitions) {
    this.host = host;
    this.layout = layout;
    this.partitions = partitions;
  }

  /** Takes on a partition's old logs and cut-off events, as far as it does not have them yet. */
  public void adopt(int number, Loop loop) {
    // A folder of a cluster with more partitions is read as the last one's, and so gets named.
    Partition partition = partitions.apply(Math.min(number, layout.partitions() - 1));
    List<String> taken =
        follow(LogApi.OldLogOrders.NONE).stream().map(LogApi.OldLog::folder).toList();
    List<String> names =
        OldLogFolders.pending(host.disk(), any -> any == number).stream()
            .filter(name -> !taken.contains(name))
            .toList();
    CutOffEvents cutOff = new CutOffEvents(partition, loop);
    if (!names.isEmpty() || !cutOff.isEmpty()) {
      DivergedEventReplayer logs =
          new DivergedEventReplayer(
              partition,
              loop,
              names,
              lineage -> new LeadersLog(partition, lineage, loop),
              retentionOf(partition),
              cutOff);
      jobs.add(new Job(logs, cutOff));
    }
  }

  /** It only says where archived segments are, since nothing is written. */
  private static Retention retentionOf(Partition partition) {
    var archive = partition.archive();
    return archive == null
        ? new Retention.Local()
        : new Retention.Archiving(
            archive, partition.folderName() + "/raft", Long.MAX_VALUE, () -> 0, () -> 0);
  }

  /** Safe on any thread. */
  public boolean isEmpty() {
    return jobs.isEmpty();
  }

  /** Takes an operator's orders, and tells what is left. Safe on any thread. */
  public List<LogApi.OldLog> follow(LogApi.OldLogOrders orders) {
    return jobs.stream().flatMap(job -> job.logs().follow(orders).stream()).toList();
  }

  public void tick(Loop loop) {
    jobs.removeIf(job -> job.logs().isDone() && job.cutOff().isEmpty());
    DcState state = jobs.isEmpty() ? null : servingState(loop);
    if (state != null) {
      for (Job job : jobs) {
        job.logs().startOnce(state.lineage(), state.refills());
        job.cutOff().sendNext(state.lineage());
      }
    }
  }

  /** The data center's lineage, or 0 while it is not known to serve. */
  public long lineage(Loop loop) {
    DcState state = servingState(loop);
    return state == null ? 0 : state.lineage();
  }

  private @Nullable DcState servingState(Loop loop) {
    if (watch == null) {
      watch = DcWatch.start(host, loop, layout);
    }
    DcState state = watch.state();
    return state != null && state.isServing() ? state : null;
  }

  /** Finds out whether a partition's leader has every event of the closed log in a folder. */
  public void compare(Disk folder, int number, long lineage, Loop loop, Consumer<Boolean> isHeld) {
    LogPoint end = endOf(folder.folder("raft"));
    compare(new LeadersLog(partitions.apply(number), lineage, loop), end, isHeld);
  }

  private static void compare(LeadersLog current, LogPoint end, Consumer<Boolean> isHeld) {
    try {
      isHeld.accept(current.holds(end));
    } catch (LeadersLog.Unasked checksum) {
      checksum.ask(() -> compare(current, end, isHeld));
    }
  }

  /** The point after its last entry that can be read. */
  private static LogPoint endOf(Disk raftFolder) {
    try (ClosedLog log = new ClosedLog(raftFolder, new Retention.Local(), 0)) {
      for (long index = log.lastIndex(); index > 0; index--) {
        byte[] entry = log.read(index).entry();
        if (entry != null) {
          return new LogEntry(index, entry).after();
        }
      }
      return LogPoint.START;
    }
  }
}
