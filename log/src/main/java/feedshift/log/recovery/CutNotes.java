package feedshift.log.recovery;

import feedshift.core.api.CutNotesApi;
import feedshift.core.api.CutNotesApi.Note;
import feedshift.core.api.CutNotesApi.Notes;
import feedshift.core.config.Role;
import feedshift.log.partition.Partition;
import feedshift.log.partition.StreamChecksum;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps some of the cuts that control makes in a partition beside a replica's log. A refill gives
 * up control's records, and without the cuts the survivor would have to show all those events in
 * one step. A note that is missing or damaged only makes a step larger.
 */
public final class CutNotes {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDLE_GAP = Duration.ofSeconds(1);
  private static final Duration BUSY_GAP = Duration.ofMillis(250);

  /** A step has about this part of the events that follow it, or the least number below. */
  private static final int STEPS = 256;

  private static final int LEAST_STEP_EVENTS = 256;
  private static final Codec<Saved> CODEC = Codec.of(Saved.class);

  /** A cut, and the checksum of this partition's home stream up to it. */
  public record Noted(Note cut, long checksum) {}

  /** The file's content, oldest first. */
  public record Saved(List<Noted> notes) {}

  private final Partition partition;
  private final Loop loop;
  private final Disk folder;
  private final CurrentLog log;
  private final LeaderFinder control;
  private List<Noted> notes;
  private long nextPollAt;
  private boolean isPolling;
  private volatile boolean isSaving;

  public CutNotes(Partition partition, Loop loop, Disk folder, CurrentLog log) {
    this.partition = partition;
    this.loop = loop;
    this.folder = folder;
    this.log = log;
    control = new LeaderFinder(partition.layout().nodes(partition.home(), Role.CONTROL));
    notes = readIn(folder);
    nextPollAt = partition.host().nanoTime();
  }

  /** Whether another thread may be using the replica's files. Safe on any thread. */
  public boolean isSaving() {
    return isSaving;
  }

  /** The cuts of this node's old logs that are also cuts of today's. It reads the disk. */
  public Notes provenIn(CutNotesApi.Span span) {
    Disk disk = partition.host().disk();
    List<Noted> old = new ArrayList<>();
    synchronized (disk) {
      OldLogFolders.allOf(disk, partition.number())
          .forEach(name -> old.addAll(readIn(disk.folder(name))));
    }
    return new Notes(
        old.stream()
            .filter(noted -> span.has(noted.cut()) && noted.checksum() == checksumAt(noted.cut()))
            .map(Noted::cut)
            .toList());
  }

  /** Call on the loop, while the data center serves. */
  public void tick() {
    if (isPolling || partition.host().nanoTime() - nextPollAt < 0) {
      return;
    }
    isPolling = true;
    int node = control.leader();
    loop.call(
        node,
        CutNotesApi.UNSHARED,
        new CutNotesApi.UnsharedQuery(notes.isEmpty() ? 0 : notes.getLast().cut().events()),
        TIMEOUT,
        answer -> add(answer.cuts()),
        refusal -> {
          control.refusedBy(node, refusal);
          pollAfter(IDLE_GAP);
        });
  }

  private void add(List<Note> cuts) {
    if (cuts.isEmpty()) {
      pollAfter(IDLE_GAP);
      return;
    }
    List<Noted> known = notes;
    isSaving = true;
    loop.offload(
        partition.host().syncers(),
        () -> {
          try {
            return save(known, cuts);
          } finally {
            isSaving = false;
          }
        },
        saved -> {
          notes = saved;
          pollAfter(BUSY_GAP);
        },
        _ -> pollAfter(IDLE_GAP));
  }

  private List<Noted> save(List<Noted> known, List<Note> cuts) {
    List<Noted> all = new ArrayList<>(known);
    for (Note cut : cuts) {
      if (startsStep(all, cut, LEAST_STEP_EVENTS)) {
        long checksum = checksumAt(cut);
        if (checksum == StreamChecksum.UNKNOWN) {
          break; // This replica lags, and gets the cut again.
        }
        all.add(new Noted(cut, checksum));
      }
    }
    if (all.size() == known.size()) {
      return known;
    }
    List<Noted> kept = thinned(all);
    fileIn(folder).replaceDurably(new Saved(kept));
    return kept;
  }

  /** Their number grows only with the logarithm of the events. */
  private static List<Noted> thinned(List<Noted> all) {
    long newest = all.getLast().cut().events();
    List<Noted> kept = new ArrayList<>();
    for (Noted noted : all) {
      long step = Math.max(LEAST_STEP_EVENTS, (newest - noted.cut().events()) / STEPS);
      if (startsStep(kept, noted.cut(), Long.highestOneBit(step))) {
        kept.add(noted);
      }
    }
    return kept;
  }

  /** Steps begin at multiples of their size, so that all partitions keep the same cuts. */
  private static boolean startsStep(List<Noted> before, Note cut, long stepEvents) {
    return before.isEmpty()
        || cut.events() / stepEvents > before.getLast().cut().events() / stepEvents;
  }

  /** An operator may have brought an old log of a cluster with other partitions. */
  private long checksumAt(Note cut) {
    return cut.positions().size() == partition.layout().partitions()
        ? log.checksumAt(partition.home(), cut.positions().get(partition.number()))
        : StreamChecksum.UNKNOWN;
  }

  private void pollAfter(Duration gap) {
    isPolling = false;
    nextPollAt = partition.host().nanoTime() + gap.toNanos();
  }

  private static List<Noted> readIn(Disk folder) {
    try {
      Saved saved = fileIn(folder).read();
      return saved == null ? List.of() : saved.notes();
    } catch (DamagedData | UncheckedIOException _) {
      return List.of();
    }
  }

  private static SmallFile<Saved> fileIn(Disk folder) {
    return new SmallFile<>(folder, "cuts", 1, CODEC);
  }
}
