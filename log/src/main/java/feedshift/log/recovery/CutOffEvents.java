package feedshift.log.recovery;

import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.MirrorApi;
import feedshift.log.partition.Partition;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The home events that a restarted replica has cut off its log to rejoin its group. Mostly their
 * senders got no answer, but they may have been acknowledged before the other members went back to
 * old disks. So they are kept in files, and sent again as an app would send them.
 */
public final class CutOffEvents {

  private static final int VERSION = 1;
  private static final Codec<Kept> CODEC = Codec.of(Kept.class);
  private static final Logger LOG = LoggerFactory.getLogger(CutOffEvents.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(200);
  private static final String NOT_SAVED = ".not-saved";

  /** Sized events, and the lineage of the log that had them. */
  public record Kept(long lineage, byte[] events) {}

  private final Partition partition;
  private final Loop loop;
  private final Disk disk;
  private final String prefix;
  private final LeaderFinder leader;

  /** The files' names, in the order of their events. */
  private final NavigableSet<String> pending = new ConcurrentSkipListSet<>();

  private boolean isBusy;

  public CutOffEvents(Partition partition, Loop loop) {
    this.partition = partition;
    this.loop = loop;
    // They lie beside the log's folder, which a refill would set aside.
    disk = partition.host().disk();
    prefix = prefixOf(partition);
    leader = new LeaderFinder(partition.layout().logReplicas(partition.home(), partition.number()));
    pending.addAll(pendingOf(partition));
  }

  /** How the names of a partition's files begin. */
  public static String prefixOf(Partition partition) {
    return "cut-off-" + partition.folderName() + "-";
  }

  /** The files whose events have yet to be sent again. */
  public static List<String> pendingOf(Partition partition) {
    return partition.host().disk().list().stream()
        .filter(name -> name.matches(prefixOf(partition) + "\\d+-\\w+"))
        .toList();
  }

  /** Whether all have been sent again. Safe on any thread. */
  public boolean isEmpty() {
    return pending.isEmpty();
  }

  /** Returns once the home events of these entries are durable. */
  public void keep(List<byte[]> entries, long lineage) {
    ByteWriter events = new ByteWriter();
    for (byte[] bytes : entries) {
      LogEntry entry = new LogEntry(0, bytes);
      if (entry.stream() == partition.home()) {
        long end = partition.homePosition(entry.after().place());
        entry.forEach((event, _, offset, _) -> {
          events.putSized(event.array(), event.offset(), event.length());
          if (offset + 1 == end || events.size() >= MirrorApi.MIN_BYTES) {
            write(offset, new Kept(lineage, events.toArray()));
            events.clear();
          }
        });
      }
    }
  }

  private void write(long lastOffset, Kept kept) {
    int checksum = Bytes.checksum(kept.events(), 0, kept.events().length);
    String name = prefix + String.format(Locale.ROOT, "%019d-%x", lastOffset, checksum);
    file(disk, name).replaceDurably(kept);
    pending.add(name);
    LOG.info("Partition {} keeps the events that it cuts off in {}", partition.number(), name);
  }

  /** Call on the loop, whenever the data center serves. */
  public void sendNext(long lineage) {
    if (isBusy || pending.isEmpty()) {
      return;
    }
    String name = pending.first();
    Kept kept;
    try {
      kept = file(disk, name).read();
    } catch (DamagedData | UncheckedIOException e) {
      setAside(name, "it cannot be read: " + e.getMessage());
      return;
    }
    if (kept == null || (kept.lineage() != 0 && !DcState.areRelated(kept.lineage(), lineage))) {
      setAside(name, "it is gone, or of another cluster");
      return;
    }

    isBusy = true;
    int node = leader.leader();
    loop.call(
        node,
        LogApi.APPEND,
        new LogApi.Append(partition.number(), kept.events(), false, true),
        TIMEOUT,
        appended -> {
          isBusy = false;
          if (DivergedEventReplayer.conflictsIn(appended.outcomes()) > 0) {
            setAside(name, "some of its identities have since been saved with other content");
          } else {
            finish(name, () -> disk.delete(name));
          }
        },
        refusal -> {
          leader.refusedBy(node, refusal);
          loop.schedule(RETRY, () -> isBusy = false);
        });
  }

  private void setAside(String name, String why) {
    LOG.warn("Not all events of {} are saved again, because {}", name, why);
    finish(name, () -> disk.rename(name, name + NOT_SAVED));
  }

  private void finish(String name, Runnable removal) {
    pending.remove(name);
    try {
      removal.run();
    } catch (UncheckedIOException e) {
      LOG.warn("{} is sent again at the next start: {}", name, e.getMessage());
    }
  }

  public static SmallFile<Kept> file(Disk disk, String name) {
    return new SmallFile<>(disk, name, VERSION, CODEC);
  }

  /** Whether such a file fails its checksum. A read error is thrown, since it may pass. */
  public static boolean isDamaged(Disk disk, String name) {
    try (DiskFile file = disk.open(name)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      file.read(0, bytes, 0, bytes.length);
      var _ = SmallFile.decode(name, VERSION, CODEC, bytes);
      return false;
    } catch (DamagedData _) {
      return true;
    }
  }
}
