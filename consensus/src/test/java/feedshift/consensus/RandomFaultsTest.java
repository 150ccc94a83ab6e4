package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup.Keeping;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimObjectStore.State;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load. Set the property {@code seeds} for a longer run. */
class RandomFaultsTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryCommittedEntryAndRecovers(int seed) {
    TestGroup group = run(seed);

    assertThat(group.history.size()).isGreaterThan(20);
  }

  @Test
  void oneSeedRepeatsOneRun() {
    assertThat(run(1).world.traceHash()).isEqualTo(run(1).world.traceHash());
  }

  static IntStream fewerSeeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 18));
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void anArchiveThatFailsInEveryWayLosesNothing(int seed) {
    TestGroup group = run(seed, Keeping.ARCHIVE);

    assertThat(group.archive.keys()).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void aLogThatDeletesOldSegmentsSkipsNoEntry(int seed) {
    TestGroup group = run(seed, Keeping.SNAPSHOTS);

    assertThat(group.members).allMatch(member -> member.log.firstLocalIndex() > 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void cleanStopsAndCopiesOfStoppedDisksLoseNothing(int seed) {
    TestGroup group = run(seed, Keeping.values()[seed / 3 % 3], Faults::injectAmongCleanStops);

    assertThat(group.history.size()).isGreaterThan(20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void faultsThatMeetALeadersSyncLoseNothing(int seed) {
    TestGroup group = run(seed, Keeping.values()[seed % 3], Faults::injectAmongSyncs);

    assertThat(group.history.size()).isGreaterThan(20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void crashesAndOldDisksBesideADeadMemberLoseNothing(int seed) {
    TestGroup group = run(seed, Keeping.values()[seed / 3 % 3], Faults::injectAmongCrashes);

    assertThat(group.history.size()).isGreaterThan(20);
  }

  private static TestGroup run(int seed) {
    return run(seed, Keeping.LOCAL);
  }

  private static TestGroup run(int seed, Keeping keeping) {
    return run(seed, keeping, Faults::injectOne);
  }

  private static TestGroup run(int seed, Keeping keeping, Consumer<Faults> inject) {
    TestGroup group = new TestGroup(seed);
    group.keeping = keeping;
    if (keeping == Keeping.ARCHIVE) {
      group.segmentBytes = 8 << 10;
      group.localBytes = 16 << 10;
    }
    // A small heap makes followers fall behind what the leader keeps in memory.
    group.world.setMachine(2, seed % 2 == 0 ? 256 << 10 : 256 << 20);
    Faults faults = new Faults(group.form());
    for (int round = 0; round < 40; round++) {
      inject.accept(faults);
      faults.runUnderLoad();
    }
    faults.stop();
    group.write(20, 100);
    group.assertAllAgree();
    return group;
  }

  /** Any number of nodes may fail at once, but only one at a time loses data from its disk. */
  private static final class Faults {
    private final TestGroup group;
    private final SimWorld world;
    private final RandomGenerator random;
    private final SimDisk.Snapshot[] oldDisks = new SimDisk.Snapshot[3];
    private final int rottingNode;
    private int forgetful = -1;
    private boolean keepsMemory;

    Faults(TestGroup group) {
      this.group = group;
      world = group.world;
      random = world.random();
      // Damage stays hidden until it is read, so a run with it has no other node lose data.
      rottingNode = world.seed() % 3 == 0 ? random.nextInt(3) : -1;
      Arrays.setAll(oldDisks, node -> world.disk(node).snapshot());
    }

    void injectOne() {
      if (group.keeping == Keeping.ARCHIVE) {
        troubleTheArchive();
      }
      int node = random.nextInt(3);
      int other = (node + 1 + random.nextInt(2)) % 3;
      SimDisk disk = world.disk(node);
      switch (random.nextInt(22)) {
        case 0 -> world.kill(node);
        case 1 -> world.powerLoss(node);
        case 2 -> world.pause(node);
        case 3 -> world.partition(new int[] {node}, TestGroup.MEMBERS);
        case 4 -> world.cut(node, other);
        case 5 -> loseData(node, disk::wipe);
        case 6 -> loseData(node, () -> disk.restore(oldDisks[node]));
        case 7 -> oldDisks[node] = disk.snapshot();
        case 8 -> disk.setCapacity(disk.usedBytes() + random.nextInt(3000));
        case 9 -> disk.cutPowerAfter(random.nextInt(30));
        case 10 -> damage();
        case 11 ->
            world.setDelay(
                node,
                other,
                Duration.ofMillis(random.nextInt(30)),
                Duration.ofMillis(random.nextInt(60)));
        case 12 -> {
          if (group.leader() != null) {
            group.leader().log.handOver();
          }
        }
        case 13 -> Arrays.stream(TestGroup.MEMBERS).forEach(world::powerLoss);
        case 14 -> restart(node);
        case 15, 16 -> hideTheOnlyFullLog(node, other);
        default -> healAll();
      }
    }

    void injectAmongCleanStops() {
      int node = random.nextInt(3);
      switch (random.nextInt(6)) {
        case 0 -> stopAndBackUp(node);
        case 1 -> {
          stopAndBackUp(node);
          restart(node);
        }
        case 2 -> startAStoppedDiskTwice(node, (node + 1 + random.nextInt(2)) % 3);
        default -> injectOne();
      }
    }

    void injectAmongCrashes() {
      keepsMemory = random.nextInt(4) > 0;
      int node = random.nextInt(3);
      switch (random.nextInt(4)) {
        case 0 -> {
          world.kill(node);
          runUnderLoad();
          int second = (node + 1 + random.nextInt(2)) % 3;
          world.kill(second);
          restart(second);
        }
        case 1 -> injectAmongCleanStops();
        default -> injectOne();
      }
    }

    /** The fault comes while the leader has entries that its disk may not have yet. */
    void injectAmongSyncs() {
      // An earlier round's power cut must not strike while this one waits for a leader.
      Arrays.stream(TestGroup.MEMBERS).forEach(it -> world.disk(it).cutPowerAfter(Long.MAX_VALUE));
      healAll();
      TestGroup.Member leader = group.awaitLeader();
      int node = leader.node;
      for (int member : TestGroup.MEMBERS) {
        world.setSyncTime(member, Duration.ofMillis(random.nextInt(2) << random.nextInt(7)));
      }
      world.setSyncerDelay(Duration.ofNanos(100_000L << random.nextInt(10)));
      if (random.nextBoolean() && !group.segments(node).isEmpty()) {
        world.disk(node).failNextSync(group.segments(node).getLast());
      }
      for (int i = 1 + random.nextInt(5); i > 0; i--) {
        leader.offer(random.nextInt(600));
        world.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
      }
      switch (random.nextInt(6)) {
        case 0 -> world.powerLoss(node);
        case 1 -> Arrays.stream(TestGroup.MEMBERS).forEach(world::powerLoss);
        case 2 -> leader.log.handOver();
        case 3 -> deposeUnheard(leader);
        case 4 -> world.disk(node).cutPowerAfter(random.nextInt(6));
        default -> {}
      }
    }

    /** It wakes up with a sync of entries that the next leader has replaced. */
    private void deposeUnheard(TestGroup.Member leader) {
      Arrays.stream(TestGroup.MEMBERS).forEach(peer -> world.cut(leader.node, peer));
      leader.offer(random.nextInt(600));
      world.runFor(Duration.ofNanos(random.nextInt(200_000)));
      world.pause(leader.node);
      world.runFor(Duration.ofSeconds(2));
      world.heal();
      world.resume(leader.node);
    }

    private void stopAndBackUp(int node) {
      group.stop(node);
      oldDisks[node] = world.disk(node).snapshot();
    }

    /** Each start reaches another peer, and the first one commits entries with its peer. */
    private void startAStoppedDiskTwice(int node, int lagging) {
      healAll();
      world.runFor(Duration.ofSeconds(1));
      stopAndBackUp(node);
      if (random.nextBoolean()) {
        restart(node);
        hideTheOnlyFullLog(node, lagging);
        return;
      }
      world.partition(new int[] {lagging}, TestGroup.MEMBERS);
      restart(node);
      world.runFor(Duration.ofSeconds(3));
      runUnderLoad();
      world.heal();
      world.partition(new int[] {3 - node - lagging}, TestGroup.MEMBERS);
      loseData(node, () -> world.disk(node).restore(oldDisks[node]));
      world.runFor(Duration.ofSeconds(3));
    }

    private void troubleTheArchive() {
      SimObjectStore archive = group.archive;
      State[] states = State.values();
      archive.setState(random.nextBoolean() ? State.UP : states[random.nextInt(states.length)]);
      archive.setDelay(Duration.ofMillis(1L << random.nextInt(10)));
      List<String> keys =
          archive.keys().stream().filter(key -> key.startsWith("node-" + rottingNode)).toList();
      if (!keys.isEmpty() && random.nextInt(4) == 0) {
        String key = keys.get(random.nextInt(keys.size()));
        archive.damage(key, random.nextInt(archive.size(key)));
        if (random.nextBoolean()) {
          archive.delete(key);
        }
      }
    }

    /** Single faults seldom line up into the case that the restart rule exists for. */
    private void hideTheOnlyFullLog(int losing, int lagging) {
      healAll();
      world.runFor(Duration.ofSeconds(1));
      world.partition(new int[] {lagging}, TestGroup.MEMBERS);
      runUnderLoad();
      world.heal();
      world.partition(new int[] {3 - losing - lagging}, TestGroup.MEMBERS);
      loseData(losing, () -> world.disk(losing).restore(oldDisks[losing]));
      world.runFor(Duration.ofSeconds(2));
    }

    private void loseData(int node, Runnable loss) {
      if (rottingNode < 0 && (forgetful < 0 || forgetful == node)) {
        forgetful = node;
        // A disk that is swapped without a reboot meets the proof in its machine's memory.
        if (keepsMemory) {
          world.kill(node);
        } else {
          world.powerLoss(node);
        }
        loss.run();
        restart(node);
      }
    }

    private void damage() {
      if (rottingNode >= 0 && !world.disk(rottingNode).files().isEmpty()) {
        SimDisk disk = world.disk(rottingNode);
        List<String> files = disk.files();
        String file = files.get(random.nextInt(files.size()));
        int size = (int) disk.size(file);
        if (size > 0) {
          int at = random.nextInt(size);
          disk.damage(file, at, 1 + random.nextInt(Math.min(size - at, 2000)));
        }
      }
    }

    private void restart(int node) {
      group.start(node, random.nextBoolean() ? 0 : group.members[node].log.committedIndex());
    }

    private void healAll() {
      world.heal();
      for (int node : TestGroup.MEMBERS) {
        world.resume(node);
        world.disk(node).setCapacity(Long.MAX_VALUE);
        if (!world.isUp(node)) {
          restart(node);
        }
      }
    }

    void runUnderLoad() {
      int ticks = random.nextBoolean() ? random.nextInt(10) : random.nextInt(200);
      for (int tick = 0; tick < ticks; tick++) {
        for (TestGroup.Member member : group.members) {
          for (int i = random.nextInt(3); i > 0 && world.isUp(member.node); i--) {
            member.offer(random.nextInt(600));
          }
        }
        world.runFor(Duration.ofNanos(random.nextInt(random.nextBoolean() ? 400_000 : 40_000_000)));
      }
      if (forgetful >= 0 && group.members[forgetful].log.isCurrent()) {
        forgetful = -1;
      }
    }

    void stop() {
      group.archive.setState(State.UP);
      group.archive.setDelay(Duration.ofMillis(2));
      for (int node : TestGroup.MEMBERS) {
        world.disk(node).cutPowerAfter(Long.MAX_VALUE);
      }
      healAll();
      world.runFor(Duration.ofSeconds(1));
      healAll();
    }
  }
}
