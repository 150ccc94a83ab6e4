package feedshift.consensus.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.RecordCursor;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DiskFile;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskFaultsTest {
  private final TestGroup group = TestGroup.formed(2);
  private final SimWorld world = group.world;

  @Test
  void tornTailsOnAllMembersAreTrimmed() {
    for (int restart = 0; restart < 2; restart++) {
      group.write(100, 1000);
      byte[][] tails = {new byte[5000], new byte[777], null};
      world.random().nextBytes(tails[1]);
      ByteWriter record = new ByteWriter();
      RecordCursor.encode(new Entry(group.lastIndex() + 1, 9, 0, new byte[900]), record);
      tails[2] = Arrays.copyOf(record.array(), 500);
      for (int node : TestGroup.MEMBERS) {
        world.kill(node);
        try (DiskFile file =
            world
                .disk(node)
                .folder("raft")
                .open(group.segments(node).getLast().replace("raft/", ""))) {
          file.write(file.size(), tails[node], 0, tails[node].length);
        }
      }
      Arrays.stream(TestGroup.MEMBERS).forEach(group::start);
      group.assertAllAgree();
    }
  }

  @Test
  void membersWithDamageInDifferentPlacesRepairEachOther() {
    group.write(220, 1000);
    group.awaitHealthy();
    for (int node : TestGroup.MEMBERS) {
      world.kill(node);
      for (String segment : group.segments(node)) {
        world.disk(node).damage(segment, 100 + 2500 * node, 1200);
      }
    }
    Arrays.stream(TestGroup.MEMBERS).forEach(group::start);

    group.assertAllAgree();
  }

  /** The damage is in the entry's body, in its header, or all over it. */
  @ParameterizedTest
  @CsvSource({"500,1", "1,1", "17,1", "0,1040"})
  void aRestartedLeaderMendsALastEntryThatItDoesNotKnowAsCommitted(int offset, int length) {
    int leader = group.leader().node;
    int damaged = (leader + 1) % 3;
    world.partition(new int[] {(leader + 2) % 3}, TestGroup.MEMBERS);
    group.write(9000, 0);
    group.write(1, 1000);
    world.runFor(Duration.ofSeconds(1));
    String newest = group.segments(damaged).getLast();
    world.disk(damaged).damage(newest, world.disk(damaged).size(newest) - 1040 + offset, length);
    world.kill(leader);
    world.heal();
    world.runFor(Duration.ofSeconds(3));

    group.start(leader);

    group.write(1, 1000);
    group.assertAllAgree();
  }

  /** The destroyed records are of two terms, so those on both sides of them prove nothing. */
  @Test
  void lastRecordsOfSeveralTermsThatAreDestroyedWholeAreMended() {
    int lagging = (group.leader().node + 2) % 3;
    world.partition(new int[] {lagging}, TestGroup.MEMBERS);
    group.write(9000, 0);
    int first = group.leader().node;
    String newest = group.segments(first).getLast();
    int start = (int) world.disk(first).size(newest);
    group.write(2, 100);
    int termBefore = group.leader().log.committedTerm();
    group.leader().log.handOver();
    world.runFor(Duration.ofSeconds(5));
    assertThat(group.leader().log.committedTerm()).isGreaterThan(termBefore);
    int leader = group.leader().node;
    int damaged = 3 - leader - lagging;
    world.disk(damaged).damage(newest, start, (int) world.disk(damaged).size(newest) - start);
    world.kill(leader);
    world.heal();
    world.runFor(Duration.ofSeconds(3));

    group.start(leader);

    group.write(1, 1000);
    group.assertAllAgree();
  }

  @Test
  void damageThatNobodyReadsIsFoundAndRepaired() {
    group.write(300, 1000);
    group.awaitHealthy();
    String oldest = group.segments(1).getFirst();
    byte[] intact = contentOf(1, oldest);
    world.disk(1).damage(oldest, 3000, 10);
    assertThat(contentOf(1, oldest)).isNotEqualTo(intact);

    world.runFor(Scrub.FIRST_DELAY.plusSeconds(10));
    assertThat(contentOf(1, oldest)).isEqualTo(intact);
  }

  @Test
  void anUnreadableSectorIsWrittenAgain() {
    group.write(300, 1000);
    group.awaitHealthy();
    String oldest = group.segments(1).getFirst();
    byte[] intact = contentOf(1, oldest);
    world.disk(1).failReads(oldest, 8192, 4096);

    world.runFor(Scrub.FIRST_DELAY.plusSeconds(10));

    assertThat(contentOf(1, oldest)).isEqualTo(intact);
  }

  /** Such a sector may hold the file's header, or a quiet group's whole log. */
  @ParameterizedTest
  @CsvSource({"2,0", "12,0", "12,-1"})
  void aMemberStartsOverABadSectorInItsNewestFile(int entries, int sector) {
    group.write(entries, 1000);
    group.awaitHealthy();
    world.kill(1);
    String newest = group.segments(1).getLast();
    long size = world.disk(1).size(newest);
    long from = sector < 0 ? (size - 1) / 4096 * 4096 : 0;
    world.disk(1).failReads(newest, from, Math.min(4096, size - from));

    group.start(1);

    group.assertAllAgree();
  }

  /** The leader's whole file is out of reach, so it cannot mend it either. */
  @Test
  void anEmptyMemberCopiesFromTheThirdWhatTheLeaderCannotRead() {
    group.write(300, 1000);
    group.awaitHealthy();
    int leader = group.leader().node;
    int empty = (leader + 1) % 3;
    String oldest = group.segments(leader).getFirst();
    world.disk(leader).failReads(oldest, 0, Integer.MAX_VALUE);

    world.kill(empty);
    world.disk(empty).wipe();
    group.start(empty);

    group.awaitHealthy();
    world.disk(leader).failReads(oldest, 0, 0);
    group.assertAllAgree();
  }

  private byte[] contentOf(int node, String segment) {
    try (DiskFile file = world.disk(node).folder("raft").open(segment.replace("raft/", ""))) {
      byte[] bytes = new byte[(int) file.size()];
      file.read(0, bytes, 0, bytes.length);
      return bytes;
    }
  }

  @Test
  void lostSegmentFilesAreCopiedBack() {
    group.write(300, 1000);
    world.kill(1);
    List<String> segments = group.segments(1);
    world.disk(1).folder("raft").delete(segments.get(0).replace("raft/", ""));
    world.disk(1).folder("raft").delete(segments.get(2).replace("raft/", ""));
    group.start(1, group.lastIndex());

    group.assertAllAgree();
  }

  @Test
  void fullDisksAcknowledgeNothingAndRejoinWhenThereIsRoom() {
    group.write(10, 100);
    group.awaitHealthy();
    world.kill(2);
    world.disk(1).setCapacity(world.disk(1).usedBytes() + 50);
    group.leader().offer(1000);
    world.runFor(Duration.ofSeconds(5));
    assertThat(group.history).hasSize(10);
    assertThat(group.members[1].log.isCurrent()).isFalse();

    world.disk(1).setCapacity(Long.MAX_VALUE);
    group.write(10, 100);
    group.start(2);
    group.assertAllAgree();
  }

  @Test
  void theLargestEntriesAreReplicated() {
    group.write(2, Entry.MAX_BYTES - Long.BYTES);

    group.assertAllAgree();
  }
}
