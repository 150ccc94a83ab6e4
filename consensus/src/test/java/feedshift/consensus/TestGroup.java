package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Three simulated replicas, whose listeners check the log's contract against one shared history.
 */
final class TestGroup {
  static final int[] MEMBERS = {0, 1, 2};
  static final Duration PATIENCE = Duration.ofSeconds(20);

  final SimWorld world;
  final Member[] members = new Member[3];

  /** Every entry that any replica has delivered. */
  final TreeMap<Long, byte[]> history = new TreeMap<>();

  UnaryOperator<Host> adapter = UnaryOperator.identity();
  long segmentBytes = 48 << 10;
  int leaderships;
  private long serial;

  TestGroup(long seed) {
    world = new SimWorld(seed);
  }

  static TestGroup formed(long seed) {
    return new TestGroup(seed).form();
  }

  TestGroup form() {
    for (int node : MEMBERS) {
      RaftGroups.markNewCluster(world.disk(node));
      start(node);
    }
    awaitHealthy();
    return this;
  }

  void start(int node) {
    start(node, 0);
  }

  void start(int node, long deliveredIndex) {
    world.boot(node, host -> members[node] = new Member(adapter.apply(host), deliveredIndex));
  }

  /** The newest leader that is up, or null. */
  Member leader() {
    return Arrays.stream(MEMBERS)
        .filter(node -> world.isUp(node) && members[node].leadership > 0)
        .mapToObj(node -> members[node])
        .max(Comparator.comparingInt(member -> member.leadership))
        .orElse(null);
  }

  Member awaitLeader() {
    world.runUntil(() -> leader() != null, PATIENCE);
    return leader();
  }

  void awaitHealthy() {
    world.runUntil(
        () ->
            leader() != null
                && Arrays.stream(members)
                    .allMatch(member ->
                        member.log.isCurrent() && member.log.committedIndex() >= lastIndex()),
        PATIENCE);
  }

  long lastIndex() {
    return history.isEmpty() ? 0 : history.lastKey();
  }

  /** Commits that many more entries. */
  void write(int count, int bytes) {
    int wanted = history.size() + count;
    for (int left = count; left > 0; left = wanted - history.size()) {
      Member leader = awaitLeader();
      for (int i = 0; i < Math.min(left, 8); i++) {
        leader.offer(bytes);
      }
      world.runUntil(leader.inFlight::isEmpty, PATIENCE);
    }
  }

  /** Waits for all to be healthy, and for each disk to give the whole history. */
  void assertAllAgree() {
    awaitHealthy();
    for (Member member : members) {
      TreeMap<Long, byte[]> found = new TreeMap<>();
      for (int tries = 0; tries < 200 && !member.readInto(found); tries++) {
        world.runFor(Duration.ofMillis(100));
      }
      assertThat(found.keySet().equals(history.keySet()))
          .as("seed %d: indexes of node %d", world.seed(), member.node)
          .isTrue();
      history.forEach(
          (index, entry) -> check(Arrays.equals(found.get(index), entry), "a disk differs"));
    }
  }

  List<String> segments(int node) {
    return world.disk(node).files().stream()
        .filter(name -> name.endsWith(".log"))
        .sorted()
        .toList();
  }

  private void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError("seed " + world.seed() + ": " + otherwise);
    }
  }

  final class Member implements ReplicatedLog.Listener {
    final int node;
    final ReplicatedLog log;
    final ArrayDeque<byte[]> inFlight = new ArrayDeque<>();
    private final TreeMap<Long, byte[]> tentative = new TreeMap<>();
    long delivered;
    int leadership;

    Member(Host host, long deliveredIndex) {
      node = host.node();
      delivered = deliveredIndex;
      log =
          new RaftGroups(host, segmentBytes)
              .open(
                  7,
                  MEMBERS,
                  host.newLoop("raft"),
                  host.disk().folder("raft"),
                  deliveredIndex,
                  this);
    }

    void offer(int bytes) {
      if (leadership > 0 && inFlight.size() < 64) {
        byte[] entry = new byte[Long.BYTES + bytes];
        Arrays.fill(entry, (byte) serial);
        Bytes.setLong(entry, 0, serial++);
        inFlight.add(entry);
        log.append(entry);
      }
    }

    /** Reads on from the last entry found, and returns false at damage. */
    boolean readInto(NavigableMap<Long, byte[]> found) {
      try {
        log.read(
            found.isEmpty() ? 1 : found.lastKey() + 1,
            (index, bytes, offset, length) -> {
              found.put(index, Arrays.copyOfRange(bytes, offset, offset + length));
              return true;
            });
        return true;
      } catch (DamagedData e) {
        return false;
      }
    }

    @Override
    public void appended(long index, byte[] entry) {
      check(index > delivered && tentative.ceilingKey(index) == null, "appended out of order");
      tentative.put(index, entry);
    }

    @Override
    public void truncatedFrom(long index) {
      check(index > delivered && leadership == 0, "truncated a committed entry, or while leading");
      tentative.tailMap(index).clear();
    }

    @Override
    public void committed(long index, byte[] entry) {
      byte[] known = history.putIfAbsent(index, entry);
      check(
          known == null ? index == lastIndex() : Arrays.equals(known, entry),
          "replicas disagree at " + index);
      check(
          Objects.equals(history.higherKey(delivered), index),
          "skipped or repeated an entry before " + index);
      byte[] announced = tentative.remove(index);
      check(announced == null || Arrays.equals(announced, entry), "a truncation was not reported");
      check(tentative.floorKey(index) == null, "an appended entry vanished");
      if (leadership > 0) {
        check(
            announced != null && Arrays.equals(inFlight.poll(), entry),
            "a leader's entries were reordered");
      }
      delivered = index;
    }

    @Override
    public void leading(boolean leading) {
      check(leading == (leadership == 0), "told twice of leading");
      check(!leading || tentative.isEmpty(), "leads before earlier entries are delivered");
      leadership = leading ? ++leaderships : 0;
      inFlight.clear();
    }
  }
}
