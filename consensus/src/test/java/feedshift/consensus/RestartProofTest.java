package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.segment.Position;
import feedshift.consensus.wire.RaftApi;
import feedshift.runtime.Handler;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimMachineMemory;
import feedshift.simhost.SimWorld;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestartProofTest {
  private final TestGroup group = TestGroup.formed(1);
  private final SimWorld world = group.world;

  private boolean rejoins(int node) {
    group.start(node);
    return world.tryRunUntil(group.members[node].log::isCurrent, Duration.ofSeconds(10));
  }

  /** The other two notice it at their next request for a receipt, and pledge. */
  private void dies(int node) {
    world.kill(node);
    world.runFor(Duration.ofMillis(1100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoMembersRestartInTurnWhileTheThirdIsDead(int dead) {
    group.write(10, 100);
    dies(dead);
    for (int step : new int[] {1, 2, 2, 1}) {
      group.write(10, 100);
      group.stop((dead + step) % 3);
      assertThat(rejoins((dead + step) % 3)).isTrue();
    }

    group.write(10, 100);
    group.start(dead);
    group.assertAllAgree();
  }

  @Test
  void aLeaderHandsOverBeforeItStops() {
    group.write(10, 100);
    group.stop(group.leader().node);

    assertThat(world.tryRunUntil(() -> group.leader() != null, Duration.ofMillis(50))).isTrue();
  }

  @Test
  void aCopyOfAStoppedDiskCountsOnlyOnce() {
    dies(2);
    group.write(10, 100);
    group.stop(1);
    SimDisk.Snapshot stopped = world.disk(1).snapshot();
    assertThat(rejoins(1)).isTrue();
    group.write(10, 100);
    world.kill(1);
    world.disk(1).restore(stopped);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aStartOnAnEmptyDiskSpendsTheReceipt() {
    world.pause(2);
    world.runFor(Duration.ofSeconds(12));
    group.write(10, 100);
    group.stop(1);
    SimDisk.Snapshot stopped = world.disk(1).snapshot();
    world.resume(2);
    world.disk(1).wipe();
    assertThat(rejoins(1)).isTrue();
    dies(2);
    world.kill(1);
    world.disk(1).restore(stopped);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aDiskThatLostEntriesAfterTheStopProvesNothing() {
    dies(2);
    group.write(10, 100);
    group.stop(1);
    world.disk(1).damage(group.segments(1).getLast(), 900, 2000);

    assertThat(rejoins(1)).isFalse();
  }

  /** The giver holds the pledge and lacks the entries, so only the mark can tell. */
  @Test
  void aCopyOfADiskProvesNothingAfterWritesThatTheGiverMissed() {
    group.write(10, 100);
    SimDisk.Snapshot earlier = world.disk(1).snapshot();
    world.setLoss((_, to, method) -> to == 2 && !method.equals(RaftApi.RECEIPT.name()));
    group.write(10, 100);
    dies(0);
    world.kill(1);
    world.setLoss((_, _, _) -> false);

    world.disk(1).restore(earlier);
    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aDiskFromBeforeAVoteProvesNothing() {
    group.write(10, 100);
    world.runFor(Duration.ofSeconds(1));
    SimDisk.Snapshot beforeVote = world.disk(2).snapshot();
    long term = status(2).term();

    // No entry of the new term arrives, so only the ballots differ.
    world.kill(0);
    world.setLoss((_, _, method) -> method.equals(RaftApi.RAFT.name()) && hasVoted(2, term));
    world.runUntil(() -> hasVoted(2, term), TestGroup.PATIENCE);
    world.runFor(Duration.ofMillis(1100));
    world.kill(2);
    world.setLoss((_, _, _) -> false);

    world.disk(2).restore(beforeVote);
    assertThat(rejoins(2)).isFalse();
  }

  private RaftApi.Status status(int node) {
    return ((Replica) group.members[node].log).status();
  }

  private boolean hasVoted(int node, long termBefore) {
    return status(node).term() > termBefore;
  }

  /** The peer may have been a replacement, whose predecessor would honour the receipt for ever. */
  @Test
  void aReceiptIsDroppedWhenItsGiversSeatStartsAnew() {
    dies(2);
    group.write(10, 100);
    world.setLoss((_, _, method) -> method.equals(RaftApi.RECEIPT.name()));
    world.call(0, 1, RaftApi.SURVEY, new RaftApi.Survey(TestGroup.ID, 0, false));
    world.runFor(Duration.ofMillis(100));
    world.kill(1);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aPeerThatRestartedOutOfReachGivesAnotherReceipt() {
    group.write(10, 100);
    cutOffForLong(1);
    world.kill(0);
    assertThat(rejoins(0)).isTrue();
    world.heal();
    world.runFor(Duration.ofSeconds(3));
    dies(2);
    world.kill(1);

    assertThat(rejoins(1)).isTrue();
  }

  @Test
  void aReceiptEndsWhenTheReplicaDropsADamagedTail() {
    dies(2);
    group.write(10, 100);
    group.stop(0);
    assertThat(rejoins(0)).isTrue();
    world.runUntil(() -> group.leader() != null && group.leader().node == 0, TestGroup.PATIENCE);
    group.write(1, 100);

    world.setLoss((_, _, method) -> !method.equals(RaftApi.COPY.name()));
    group.members[0].offer(1000);
    world.runFor(Duration.ofMillis(50));
    String newest = group.segments(0).getLast();
    world.disk(0).damage(newest, world.disk(0).size(newest) - 500, 10);
    // A peer's copy makes it read the entry.
    world.call(1, 0, RaftApi.COPY, new RaftApi.Copy(TestGroup.ID, new Position(0, 0)));
    world.runUntil(() -> !group.members[0].log.isCurrent(), Duration.ofSeconds(1));
    world.setLoss((_, _, _) -> false);

    world.runFor(Duration.ofSeconds(5));
    assertThat(group.members[0].log.isCurrent()).isFalse();
  }

  /** The dead peer may have saved entries with a start that the proof does not know of. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aPeerThatDiesAfterTheStopIsWaitedFor(int dead) {
    group.write(10, 100);
    group.stop(1);
    world.kill(dead);
    assertThat(rejoins(1)).isFalse();

    group.start(dead);
    group.write(10, 100);
    group.assertAllAgree();
  }

  @Test
  void aReplicaAsksAgainAfterARefusal() {
    dies(2);
    group.write(10, 100);
    group.stop(0);
    group.adapter = RestartProofTest::refusingFirstRequest;
    assertThat(rejoins(0)).isTrue();
    world.runFor(Duration.ofSeconds(2));
    group.stop(1);

    assertThat(rejoins(1)).isTrue();
  }

  @SuppressWarnings("unchecked")
  private static Host refusingFirstRequest(Host host) {
    int[] calls = {0};
    InvocationHandler forward =
        (_, method, args) -> {
          if (method.getName().equals("serve") && args[0].equals(RaftApi.RECEIPT)) {
            var inner = (Handler<RaftApi.AskReceipt, RaftApi.Receipt>) args[1];
            host.serve(
                RaftApi.RECEIPT,
                (from, asked) ->
                    calls[0]++ == 0
                        ? CompletableFuture.failedFuture(new Refused(Refused.Reason.OVERLOADED, ""))
                        : inner.handle(from, asked));
            return null;
          }
          return method.invoke(host, args);
        };
    return proxy(forward);
  }

  @Test
  void aStopBeforeTheReplicaHasRejoinedKeepsItsReceipt() {
    dies(2);
    group.write(10, 100);
    group.stop(1);
    world.pause(0);
    assertThat(rejoins(1)).isFalse();
    group.stop(1);
    world.resume(0);

    assertThat(rejoins(1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoMembersCrashInTurnUnderLoadWhileTheThirdIsDead(int dead) {
    group.write(10, 100);
    dies(dead);
    for (int step : new int[] {1, 2, 2, 1, 1}) {
      group.write(10, 100);
      group.leader().offer(100);
      world.runFor(Duration.ofNanos(world.random().nextInt(2_000_000)));
      world.kill((dead + step) % 3);
      assertThat(rejoins((dead + step) % 3)).isTrue();
    }

    group.write(10, 100);
    group.start(dead);
    group.assertAllAgree();
  }

  @ParameterizedTest
  @CsvSource({"50,true", "61,false"})
  void aReceiptLapsesAfterAMinute(int secondsDown, boolean holds) {
    dies(2);
    group.write(10, 100);
    world.runFor(Duration.ofMinutes(2));
    world.kill(1);
    world.runFor(Duration.ofSeconds(secondsDown));

    assertThat(rejoins(1)).isEqualTo(holds);
  }

  /** A peer that hears nothing of it cannot know that it is still pledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiptLastsWhileItsProcessRunsAndReachesItsPeer(boolean isPeerPaused) {
    dies(2);
    group.write(10, 100);
    world.kill(1);
    if (isPeerPaused) {
      world.pause(0);
    } else {
      world.disk(1).setCapacity(0);
    }
    for (int start = 0; start < 2; start++) {
      world.kill(1);
      assertThat(rejoins(1)).isFalse();
      world.runFor(Duration.ofSeconds(70));
    }
    world.resume(0);
    world.disk(1).setCapacity(Long.MAX_VALUE);

    assertThat(world.tryRunUntil(group.members[1].log::isCurrent, Duration.ofSeconds(5)))
        .isEqualTo(!isPeerPaused);
  }

  @ParameterizedTest
  @CsvSource({"2,0", "0,3", "0,0"})
  void memoryThatIsPutBackWithItsDiskProvesNothing(int secondsInTouch, int secondsCutOff) {
    group.write(10, 100);
    world.runFor(Duration.ofSeconds(2));
    SimDisk.Snapshot disk = world.disk(1).snapshot();
    SimMachineMemory memory = world.machineMemory(1).copy();
    world.runFor(Duration.ofSeconds(secondsInTouch));
    world.partition(new int[] {2}, TestGroup.MEMBERS);
    group.write(10, 100);
    world.runFor(Duration.ofSeconds(secondsCutOff));

    world.kill(0);
    world.kill(1);
    world.heal();
    world.disk(1).restore(disk);
    world.machineMemory(1).restore(memory);
    group.adapter = host -> withClockBehind(host, Duration.ofSeconds(secondsCutOff));
    assertThat(rejoins(1)).isFalse();
  }

  /** The giver holds a later pledge and lacks the entries, so only the stamp can tell. */
  @Test
  void memoryFromBeforeThePledgeProvesNothing() {
    group.write(10, 100);
    SimDisk.Snapshot disk = world.disk(1).snapshot();
    SimMachineMemory memory = world.machineMemory(1).copy();
    world.setLoss((_, to, method) -> to == 2 && !method.equals(RaftApi.RECEIPT.name()));
    group.write(10, 100);
    dies(0);
    world.kill(1);
    world.setLoss((_, _, _) -> false);

    world.disk(1).restore(disk);
    world.machineMemory(1).restore(memory);
    assertThat(rejoins(1)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "3,false"})
  void aPledgedProofCountsOnlyIfItsClockHasKeptTime(int secondsLost, boolean holds) {
    dies(2);
    world.kill(1);
    world.runFor(Duration.ofSeconds(5));
    group.adapter = host -> withClockBehind(host, Duration.ofSeconds(secondsLost));

    assertThat(rejoins(1)).isEqualTo(holds);
  }

  /** The copy is pledged to a member that is then cut off, and the dead one comes back. */
  @ParameterizedTest
  @CsvSource({"10,false", "70,false", "10,true"})
  void aPledgedCopyOfMemoryLosesNoEntry(int secondsCutOff, boolean wasReleased) {
    group.write(10, 100);
    cutOffForLong(0);
    SimDisk.Snapshot disk = world.disk(1).snapshot();
    SimMachineMemory memory = world.machineMemory(1).copy();
    world.heal();
    if (wasReleased) {
      world.runFor(Duration.ofMillis(500));
    }
    world.partition(new int[] {2}, TestGroup.MEMBERS);
    world.runFor(Duration.ofSeconds(secondsCutOff));
    boolean hasGoneOn = group.leader() != null && group.leader().node != 2;
    assertThat(hasGoneOn).isEqualTo(wasReleased || secondsCutOff > 60);

    world.kill(0);
    world.kill(1);
    world.heal();
    world.disk(1).restore(disk);
    world.machineMemory(1).restore(memory);
    assertThat(rejoins(1)).isEqualTo(!hasGoneOn);
  }

  @Test
  void aPartitionOfSomeSecondsMayMoveToAnotherMember() {
    for (int node : new int[] {0, 1, 2, 0}) {
      world.heal();
      world.partition(new int[] {node}, TestGroup.MEMBERS);
      world.runFor(Duration.ofSeconds(8));
      assertThat(group.leader().node).isNotEqualTo(node);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCleanStopPledgesIfAPeerHasJustGone(boolean isSilent) {
    group.write(10, 100);
    if (isSilent) {
      world.pause(2);
    } else {
      world.kill(2);
    }
    group.stop(1);

    assertThat(rejoins(1)).isTrue();
  }

  @Test
  void aMemberThatCanCallButTakesNoCallsSeemsDead() {
    group.write(10, 100);
    world.setLoss((_, to, _) -> to == 2);
    world.runFor(Duration.ofSeconds(16));
    world.kill(1);

    assertThat(rejoins(1)).isTrue();
  }

  @Test
  void aMemberThatHasReturnedCountsAtOnce() {
    dies(2);
    assertThat(rejoins(2)).isTrue();
    world.kill(0);

    world.runUntil(() -> group.leader() != null, Duration.ofMillis(1500));
  }

  @Test
  void aPledgeEndsAlsoIfItsHolderHasRestartedAndCannotRejoin() {
    cutOffForLong(2);
    world.kill(0);
    world.disk(0).setCapacity(0);
    group.start(0);
    world.heal();

    world.runUntil(() -> group.leader() != null, Duration.ofSeconds(3));
  }

  /** A replaced machine that runs on would go on honouring a copy of the proof. */
  @Test
  void aReplacementIsToldToWaitWhileAMemberIsPledged() {
    dies(2);
    assertThat(status(1).mayHaveProofElsewhere()).isTrue();

    assertThat(rejoins(2)).isTrue();
    world.runFor(Duration.ofMillis(10));
    assertThat(status(1).mayHaveProofElsewhere()).isFalse();
  }

  private void cutOffForLong(int node) {
    world.partition(new int[] {node}, TestGroup.MEMBERS);
    world.runFor(Duration.ofSeconds(12));
  }

  /** A snapshot brings its machine's clock back too. */
  private static Host withClockBehind(Host host, Duration behind) {
    return proxy((_, method, args) ->
        method.getName().equals("nanoTime")
            ? (Object) (host.nanoTime() - behind.toNanos())
            : method.invoke(host, args));
  }

  private static Host proxy(InvocationHandler handler) {
    return (Host)
        Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, handler);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProofIsKeptAgainAfterTheMemoryWasFullOrCleared(boolean wasFull) {
    world.kill(1);
    world.machineMemory(1).setFull(wasFull);
    assertThat(rejoins(1)).isTrue();
    world.machineMemory(1).setFull(false);
    world.machineMemory(1).restore(new SimMachineMemory());
    world.runFor(Duration.ofSeconds(2));
    dies(2);
    group.write(10, 100);
    world.kill(1);

    assertThat(rejoins(1)).isTrue();
  }

  /**
   * The disk is newer than that proof's mark, but the proof is not the last one that it has had.
   */
  @Test
  void aProofThatWasLeftOnAnEarlierComputerDoesNotRuleOutALaterOne() {
    group.write(10, 100);
    SimMachineMemory firstComputer = world.machineMemory(1).copy();
    world.powerLoss(1);
    assertThat(rejoins(1)).isTrue();
    world.kill(0);
    world.kill(2);
    world.kill(1);
    assertThat(rejoins(1)).isFalse();
    assertThat(status(1).mayHaveProofElsewhere()).isFalse();

    world.kill(1);
    world.machineMemory(1).restore(firstComputer);
    assertThat(rejoins(1)).isFalse();
    assertThat(status(1).mayHaveProofElsewhere()).isTrue();
  }

  @Test
  void aLeaderKeepsItsProofWhenAFailedSyncCostsItsLastEntries() {
    dies(2);
    group.write(10, 100);
    int leader = group.leader().node;
    world.disk(leader).failNextSync(group.segments(leader).getLast());
    world.pause(1 - leader);
    group.leader().offer(100);
    world.runFor(Duration.ofMillis(700));
    assertThat(group.members[leader].log.isCurrent()).isFalse();
    world.kill(leader);
    world.resume(1 - leader);

    assertThat(rejoins(leader)).isTrue();
    group.write(10, 100);
    group.start(2);
    group.assertAllAgree();
  }

  @Test
  void aRebootProvesNothing() {
    dies(2);
    group.write(10, 100);
    world.powerLoss(1);

    assertThat(rejoins(1)).isFalse();
  }
}
