package feedshift.log;

import feedshift.consensus.RaftGroups;
import feedshift.consensus.group.Seat;
import feedshift.core.config.Layout;
import feedshift.core.config.LogSeats;
import feedshift.log.partition.Partition;
import feedshift.log.seats.SpareMark;
import feedshift.log.seats.StoppableLoop;
import feedshift.log.serve.RangeService;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas that are open on a log node. One thread opens and closes them, and any may ask. */
final class Replicas {
  /** Describes a partition for one of its seats. */
  interface Partitions {
    Partition of(int number, int seat);
  }

  /**
   * How long the calls and the tasks of other threads get to end, before each step of a closing.
   */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private final RaftGroups groups;
  private final RangeService.Shared shared;
  private final Partitions partitions;
  private final Consumer<LogSeats.Move> onSeatGiven;
  private final Map<Integer, Replica> open = new ConcurrentSkipListMap<>();
  private final Set<Integer> closing = new HashSet<>();

  /** A partition that returns gets its earlier thread, since a host's loops never end. */
  private final Map<Integer, Loop> threads = new HashMap<>();

  Replicas(
      RaftGroups groups,
      RangeService.Shared shared,
      Partitions partitions,
      Consumer<LogSeats.Move> onSeatGiven) {
    this.groups = groups;
    this.shared = shared;
    this.partitions = partitions;
    this.onSeatGiven = onSeatGiven;
  }

  /** By partition, with any learner. The map follows changes. */
  Map<Integer, Replica> all() {
    return Collections.unmodifiableMap(open);
  }

  /** The replica of a partition in which this node has a seat, or null. */
  @Nullable Replica seatedIn(int partition) {
    Replica replica = open.get(partition);
    return replica != null && replica.partition().isSeated() ? replica : null;
  }

  boolean isReadyIn(int partition) {
    Replica replica = seatedIn(partition);
    return replica != null && replica.isReady();
  }

  /** Whether no replica has the partition's files open. */
  boolean isClosed(int partition) {
    return !open.containsKey(partition) && !closing.contains(partition);
  }

  void open(int number, int seat, List<String> oldLogs) {
    Partition partition = partitions.of(number, seat);
    StoppableLoop loop =
        new StoppableLoop(
            threads.computeIfAbsent(number, _ -> partition.host().newLoop("log-" + number)));
    try {
      Replica replica = new Replica(partition, loop, shared, oldLogs);
      replica.join(groups, seatOf(partition));
      open.put(number, replica);
    } catch (RuntimeException e) {
      loop.execute(loop::stop);
      throw e;
    }
  }

  private Seat seatOf(Partition partition) {
    Layout layout = partition.layout();
    return new Seat(
        layout.logSeats().founders(partition.home(), partition.number()),
        layout.logReplicas(partition.home(), partition.number()),
        partition.seat(),
        node -> handOver(partition, node));
  }

  private @Nullable Runnable handOver(Partition partition, int node) {
    LogSeats.Move move = partition.layout().logSeats().next(partition.home(), partition.number());
    if (move == null
        || move.seat() != partition.seat()
        || move.node() != node
        || !partition.isSeated()) {
      return null;
    }
    return () -> {
      onSeatGiven.accept(move);
      SpareMark.put(partition.host().disk(), partition.folderName());
    };
  }

  /** Call on the loop that is given, where {@code onClosed} runs too. */
  void close(Replica replica, Loop loop, Runnable onClosed) {
    int number = replica.partition().number();
    open.remove(number);
    closing.add(number);
    groups.remove(number);
    loop.schedule(
        GRACE, () -> replica.stop(() -> loop.execute(() -> closeFiles(replica, loop, onClosed))));
  }

  private void closeFiles(Replica replica, Loop loop, Runnable onClosed) {
    loop.schedule(
        GRACE,
        () -> {
          if (replica.tryClose()) {
            closing.remove(replica.partition().number());
            onClosed.run();
          } else {
            closeFiles(replica, loop, onClosed);
          }
        });
  }
}
