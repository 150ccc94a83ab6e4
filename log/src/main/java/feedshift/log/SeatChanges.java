package feedshift.log;

import feedshift.core.api.DcState;
import feedshift.core.api.SeatsApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogSeats;
import feedshift.core.fence.Fence;
import feedshift.log.partition.Partition;
import feedshift.log.recovery.OldLogFolders;
import feedshift.log.recovery.StrandedLogs;
import feedshift.log.seats.Leftovers;
import feedshift.log.seats.Leftovers.Leftover;
import feedshift.log.seats.SpareMark;
import feedshift.log.seats.StoppableLoop;
import feedshift.runtime.Disk;
import feedshift.runtime.ForeignData;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a log node's replicas in line with its {@link LogSeats}. For one planned seat at a time it
 * opens a learner, which takes the seat once it has caught up and the whole group is sound. It
 * closes the replicas of seats that have moved on, and deletes their folders once the group is
 * proven to have all their events. See journal/log-seats.md.
 */
final class SeatChanges {
  private static final Logger LOG = LoggerFactory.getLogger(SeatChanges.class);
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration RETRY = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Host host;
  private final Layout layout;
  private final Dc home;
  private final Fence fence;
  private final Replicas replicas;
  private final StrandedLogs stranded;

  /** The partitions that may have old logs which nothing reads yet. */
  private final Set<Integer> unread = new TreeSet<>();

  /** By partition, the loop on which its spare log is being compared with the leader's. */
  private final Map<Integer, StoppableLoop> comparing = new HashMap<>();

  /** The open replicas that have held their seats. Such a one cannot become a learner again. */
  private final Set<Replica> seated = new HashSet<>();

  /** The partitions whose spare logs have events that the group lacks. Those logs are set aside. */
  private final Set<Integer> astray = new HashSet<>();

  /** The generation of the cluster file that all nodes which answer are known to have. */
  private long spreadGeneration = -1;

  private boolean isCheckingFiles;
  private List<Integer> staleNodes = List.of();
  private volatile String work = "";

  SeatChanges(Host host, Layout layout, Fence fence, Replicas replicas, StrandedLogs stranded) {
    this.stranded = stranded;
    this.host = host;
    this.layout = layout;
    this.fence = fence;
    this.replicas = replicas;
    home = layout.node(host.node()).dc();
  }

  /** Call once the node's own replicas are open, and before it answers any call. */
  void start() {
    for (Leftover left : Leftovers.on(host.disk(), replicas::isClosed)) {
      // A refill may have passed this node by, so only what this process has read is deleted.
      if (OldLogFolders.isCarriedOver(left.name())
          && SpareMark.isIn(host.disk().folder(left.name()))) {
        OldLogFolders.unmark(host.disk(), left.name());
      }
      unread.add(left.partition());
    }
    if (unread.isEmpty()) {
      fence.loop().execute(this::startOnceNeeded);
    } else {
      startLoop();
    }
  }

  /** Opening a replica waits for the disk, which takes a thread. Most clusters never need that. */
  private void startOnceNeeded() {
    if (layout.config().logPlanOf(home) == null && layout.revocations().seats().isEmpty()) {
      fence.loop().schedule(PERIOD, this::startOnceNeeded);
    } else {
      startLoop();
    }
  }

  private void startLoop() {
    Loop loop = host.newLoop("log-seats");
    adoptUnread(loop);
    loop.execute(() -> tick(loop));
  }

  private void adoptUnread(Loop loop) {
    unread.forEach(partition -> stranded.adopt(partition, loop));
    unread.clear();
  }

  /** See {@link SeatsApi.Report}. Safe on any thread. */
  String work() {
    return work;
  }

  private void tick(Loop loop) {
    Duration rest = PERIOD;
    try {
      replicas.all().values().forEach(replica -> review(replica, loop));
      List<Leftover> found = leftovers();
      IntStream.range(0, layout.partitions())
          .filter(replicas::isClosed)
          .forEach(partition -> {
            if (found.contains(new Leftover(Partition.folderName(partition), partition))) {
              setAsideIfAstray(partition, loop);
            }
            astray.remove(partition);
            openIfDue(partition);
          });
      adoptUnread(loop);
      stranded.tick(loop);
      List<String> tasks = new ArrayList<>();
      learners().forEach(learner -> tasks.add(learn(learner, loop)));
      leftovers().stream()
          .filter(Leftover::isFolder)
          .forEach(folder -> tasks.add(clear(folder, loop)));
      fence.noteClearedLogs(
          tasks.isEmpty() && replicas.all().isEmpty() && !layout.hasLogWork(host.node()));
      work = String.join(", ", tasks);
    } catch (UncheckedIOException | ForeignData e) {
      work = "its disk fails: " + e.getMessage();
      LOG.warn("The log's replicas cannot follow their seats, because {}", work);
      rest = RETRY;
    }
    loop.schedule(rest, () -> tick(loop));
  }

  /** Safe on any thread. */
  List<Leftover> leftovers() {
    return Leftovers.on(
        host.disk(), number -> number < layout.partitions() && !replicas.all().containsKey(number));
  }

  /** The seat that this node holds or should take next, or {@link LogSeats#NO_SEAT}. */
  private int dueSeat(int partition) {
    // In this order, a seat that moves here in between is not missed.
    LogSeats.Move next = layout.logSeats().next(home, partition);
    return next != null && next.node() == host.node() ? next.seat() : heldSeat(partition);
  }

  private int heldSeat(int partition) {
    return layout.logSeats().seatOf(home, partition, host.node());
  }

  private void review(Replica replica, Loop loop) {
    Partition partition = replica.partition();
    boolean isSeated = partition.isSeated();
    boolean isUseless =
        !isSeated && replica.isAstray() && SpareMark.isIn(folderOf(partition.number()));
    if (dueSeat(partition.number()) != partition.seat()
        || (!isSeated && seated.contains(replica))
        || isUseless) {
      LOG.info("Partition {} has no seat on this node, and its replica closes", partition.number());
      seated.remove(replica);
      if (isUseless) {
        astray.add(partition.number());
      }
      replicas.close(replica, loop, () -> unread.add(partition.number()));
    } else if (isSeated && !seated.contains(replica)) {
      SpareMark.remove(folderOf(partition.number()));
      seated.add(replica);
    }
  }

  /** Such a log may be the last copy of saved events, so those are saved again, as in a refill. */
  private void setAsideIfAstray(int partition, Loop loop) {
    long lineage = stranded.lineage(loop);
    boolean hasMissedRefill =
        DcState.isOfRefill(lineage)
            && OldLogFolders.hasLogOfOtherLineage(host.disk(), partition, lineage);
    if (heldSeat(partition) == LogSeats.NO_SEAT
        && (astray.contains(partition) || hasMissedRefill)) {
      stopComparing(partition);
      unread.add(partition);
      OldLogFolders.setAside(host.disk(), Partition.folderName(partition), lineage);
    }
  }

  private void openIfDue(int partition) {
    int held = heldSeat(partition);
    int due = dueSeat(partition);
    if (held != LogSeats.NO_SEAT || due != LogSeats.NO_SEAT) {
      stopComparing(partition);
    }
    if (held != LogSeats.NO_SEAT) {
      replicas.open(partition, held, List.of());
    } else if (due != LogSeats.NO_SEAT && learners().isEmpty()) {
      if (Leftovers.isSpare(folderOf(partition))) {
        SpareMark.put(host.disk(), Partition.folderName(partition));
      }
      LOG.info(
          "Partition {} is copied from {}, whose seat it will take",
          partition,
          holderOf(partition, due));
      replicas.open(partition, due, List.of());
    }
  }

  private List<Replica> learners() {
    return replicas.all().values().stream()
        .filter(replica -> !replica.partition().isSeated())
        .toList();
  }

  private String learn(Replica learner, Loop loop) {
    int partition = learner.partition().number();
    if (isFileSpread(loop)) {
      ifGroupIsSound(partition, loop, learner::askForSeat);
    }
    return staleNodes.isEmpty()
        ? "copying partition %d from %s"
            .formatted(partition, holderOf(partition, learner.partition().seat()))
        : "waiting for the cluster file to reach " + layout.nameOf(staleNodes.getFirst());
  }

  /** A node with an older file could not follow the seat. */
  private boolean isFileSpread(Loop loop) {
    long generation = layout.config().generation();
    if (spreadGeneration != generation && !isCheckingFiles) {
      isCheckingFiles = true;
      var _ =
          fence
              .findStaleNodes()
              .thenAcceptAsync(
                  stale -> {
                    staleNodes = stale;
                    spreadGeneration = stale.isEmpty() ? generation : -1;
                    loop.schedule(TIMEOUT, () -> isCheckingFiles = false);
                  },
                  loop);
    }
    return spreadGeneration == generation;
  }

  private String clear(Leftover folder, Loop loop) {
    int partition = folder.partition();
    String name = folder.name();
    if (OldLogFolders.pending(host.disk(), number -> number == partition).contains(name)) {
      return "saving the events of " + name;
    }
    boolean wasSetAside = !name.equals(Partition.folderName(partition));
    if ((wasSetAside && !OldLogFolders.isCarriedOver(name))
        || !Leftovers.isSpare(host.disk().folder(name))) {
      return "its folder %s is from before its seat moved: see \"Drain a log node\" in the runbook"
          .formatted(name);
    }
    ifGroupIsSound(
        partition,
        loop,
        () -> {
          if (!replicas.isClosed(partition) || dueSeat(partition) != LogSeats.NO_SEAT) {
            return;
          }
          if (wasSetAside) {
            delete(name);
          } else {
            deleteIfHeld(partition, loop);
          }
        });
    return "clearing partition " + partition + " away";
  }

  /** A group that is sound may still have gone back to old disks since the seat moved. */
  private void deleteIfHeld(int partition, Loop loop) {
    String name = Partition.folderName(partition);
    long lineage = stranded.lineage(loop);
    if (lineage == 0 || comparing.containsKey(partition) || astray.contains(partition)) {
      return;
    }
    try {
      if (host.disk().list().contains(name)) {
        StoppableLoop comparison = new StoppableLoop(loop);
        comparing.put(partition, comparison);
        stranded.compare(
            folderOf(partition),
            partition,
            lineage,
            comparison,
            isHeld -> {
              comparing.remove(partition);
              if (isHeld) {
                delete(name);
              } else {
                astray.add(partition);
              }
            });
      }
    } catch (UncheckedIOException e) {
      comparing.remove(partition);
      LOG.debug("{} is compared later", name, e);
    }
  }

  /** The folder has another use now, so no late answer may delete it. */
  private void stopComparing(int partition) {
    StoppableLoop comparison = comparing.remove(partition);
    if (comparison != null) {
      comparison.stop();
    }
  }

  /** The log goes first, so that a crash cannot leave it without the mark. */
  private void delete(String name) {
    try {
      Disk folder = host.disk().folder(name);
      folder.delete("raft");
      folder.sync();
      host.disk().delete(name);
      host.disk().sync();
    } catch (UncheckedIOException e) {
      LOG.debug("{} is deleted later", name, e);
    }
  }

  /** Runs the task if all three holders say that they have their seats, and have caught up. */
  private void ifGroupIsSound(int partition, Loop loop, Runnable task) {
    int[] open = {Layout.RAFT_REPLICAS};
    for (int holder : layout.logReplicas(home, partition)) {
      loop.call(
          holder,
          SeatsApi.REPORT,
          Method.NONE,
          TIMEOUT,
          report -> {
            if (report.isReadyIn(partition) && --open[0] == 0) {
              task.run();
            }
          },
          _ -> {});
    }
  }

  private String holderOf(int partition, int seat) {
    return layout.nameOf(layout.logReplicas(home, partition)[seat]);
  }

  private Disk folderOf(int partition) {
    return host.disk().folder(Partition.folderName(partition));
  }
}
