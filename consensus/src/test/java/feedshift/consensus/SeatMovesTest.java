package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.group.Retention;
import feedshift.consensus.group.Seat;
import feedshift.consensus.replica.ReplicatedLog;
import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three seats keep moving among five nodes, under load, kills and partitions. Meanwhile one node at
 * a time loses its disk, which no committed entry may notice. Set the property {@code seeds} for
 * more.
 */
class SeatMovesTest {
  private static final int[] FOUNDERS = {0, 1, 2};
  private static final int[] NODES = {0, 1, 2, 3, 4};

  private final TreeMap<Long, Long> history = new TreeMap<>();
  private final int[] holders = FOUNDERS.clone();
  private final Member[] members = new Member[NODES.length];
  private SimWorld world;
  private int movingSeat;
  private int learner = 3;
  private int forgetful = -1;
  private boolean losesDisks = true;
  private int moves;
  private long serial;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCommittedEntryIsLost(int seed) {
    world = new SimWorld(seed);
    for (int node : NODES) {
      RaftGroups.markNewCluster(world.disk(node));
    }
    healAll();
    for (int round = 0; round < 60; round++) {
      runUnderLoad(world.random().nextInt(300));
      injectOne();
    }
    healAll();
    int before = history.size();
    runUnderLoad(2000);

    assertThat(history.size()).isGreaterThan(before);
    assertThat(moves).isGreaterThan(3);
  }

  /** The peer dies just after one hand-over, or somewhere in the course of the next. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theGroupGoesOnIfOnePeerDiesWhileASeatMoves(int seed) {
    world = new SimWorld(seed);
    Arrays.stream(NODES).forEach(node -> RaftGroups.markNewCluster(world.disk(node)));
    losesDisks = false;
    healAll();
    while (moves == 0) {
      runUnderLoad(1);
    }
    runUnderLoad(world.random().nextInt(seed % 2 == 0 ? 1 : 100));
    world.kill(holders[(movingSeat + 1) % 3]);
    runUnderLoad(1500);
    int before = history.size();
    runUnderLoad(1000);

    assertThat(history.size()).isGreaterThan(before);
  }

  private void injectOne() {
    int node = world.random().nextInt(NODES.length);
    switch (world.random().nextInt(8)) {
      case 0 -> world.powerLoss(node);
      case 1, 2 -> world.partition(new int[] {node}, NODES);
      case 3 -> loseDisk(node);
      default -> healAll();
    }
  }

  private void loseDisk(int node) {
    if (losesDisks && forgetful < 0 && seatOf(node) >= 0 && node != learner) {
      forgetful = node;
      world.kill(node);
      world.disk(node).wipe();
      start(node);
    }
  }

  private void healAll() {
    world.heal();
    Arrays.stream(NODES)
        .filter(node -> !world.isUp(node) && seatOf(node) >= 0)
        .forEach(this::start);
  }

  private int seatOf(int node) {
    return node == learner ? movingSeat : Arrays.stream(holders).boxed().toList().indexOf(node);
  }

  private void start(int node) {
    members[node] = new Member(world.host(node), seatOf(node));
  }

  private void runUnderLoad(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      Arrays.stream(NODES).filter(world::isUp).forEach(node -> members[node].tick());
      world.runFor(Duration.ofMillis(world.random().nextInt(10)));
      if (forgetful >= 0 && members[forgetful].log.isCurrent()) {
        forgetful = -1;
      }
    }
  }

  /**
   * The giver's disk goes at once, and often a peer's too, so the learner may have an only copy.
   */
  private void giveSeat() {
    int giver = holders[movingSeat];
    holders[movingSeat] = learner;
    learner = -1;
    moves++;
    world.after(
        Duration.ZERO,
        () -> {
          world.kill(giver);
          world.disk(giver).wipe();
          if (forgetful == giver) {
            forgetful = -1;
          }
          if (world.random().nextBoolean()) {
            loseDisk(holders[(movingSeat + world.random().nextInt(1, 3)) % 3]);
          }
          learner =
              Arrays.stream(NODES)
                  .filter(node -> node != giver && seatOf(node) < 0)
                  .findAny()
                  .orElseThrow();
          movingSeat = world.random().nextInt(3);
          start(learner);
        });
  }

  private final class Member implements ReplicatedLog.Listener {
    private final int[] heardHolders = holders.clone();
    private final ReplicatedLog log;
    private boolean leads;
    private int inFlight;

    Member(Host host, int place) {
      Seat seat =
          new Seat(
              FOUNDERS,
              heardHolders,
              place,
              node ->
                  node == learner && holders[movingSeat] == host.node()
                      ? SeatMovesTest.this::giveSeat
                      : null);
      log =
          new RaftGroups(host, 48 << 10)
              .open(
                  7,
                  seat,
                  host.newLoop("raft"),
                  host.disk().folder("raft"),
                  new Retention.Local(),
                  0,
                  this);
    }

    void tick() {
      if (world.random().nextInt(10) == 0) {
        System.arraycopy(holders, 0, heardHolders, 0, holders.length);
        log.askForSeat();
      }
      if (leads && inFlight < 32) {
        inFlight++;
        byte[] entry = new byte[Long.BYTES];
        Bytes.setLong(entry, 0, serial++);
        log.append(entry);
      }
    }

    @Override
    public void committed(long index, byte[] entry) {
      long value = Bytes.getLong(entry, 0);
      Long known = history.putIfAbsent(index, value);
      if (known == null ? index != history.lastKey() : known != value) {
        throw new AssertionError("replicas disagree at " + index);
      }
      inFlight--;
    }

    @Override
    public void leading(boolean leading) {
      leads = leading;
      inFlight = 0;
    }
  }
}
