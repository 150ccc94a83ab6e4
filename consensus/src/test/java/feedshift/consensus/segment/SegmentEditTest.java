package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.simhost.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentEditTest {
  private static final long SEGMENT_BYTES = 600 << 10;

  /** CRC-32C's polynomial. Adding it to a message anywhere leaves the checksum as it is. */
  private static final long POLYNOMIAL = 0x105ec76f1L;

  private static final EntryEditor EDITOR =
      (index, bytes, offset, length) -> {
        if (index % 7 == 0) {
          int at = offset + length - Long.BYTES;
          Bytes.setLong(bytes, at, Bytes.getLong(bytes, at) ^ POLYNOMIAL);
        }
        return index % 7 == 0;
      };

  private final List<Long> reported = new ArrayList<>();

  private SegmentLog open(Disk disk) {
    SegmentLog log = new SegmentLog(disk, SEGMENT_BYTES, reported::add);
    log.settle();
    return log;
  }

  private static Entry entry(long index, int term) {
    byte[] body = new byte[20_000 + (int) index];
    new SplittableRandom(index * term).nextBytes(body);
    return new Entry(index, term, Math.max(0, index - 3), body);
  }

  private static byte[] edited(long index) {
    byte[] body = entry(index, 1).bytes();
    EDITOR.edit(index, body, 0, body.length);
    return body;
  }

  private static void fill(SegmentLog log, long through, int term) {
    LongStream.rangeClosed(log.last().index() + 1, through)
        .forEach(index -> log.append(List.of(entry(index, term))));
    log.sync();
  }

  /** Entry 1 is in a full segment, and entry 40 in the one that grows during the edit. */
  @ParameterizedTest
  @ValueSource(longs = {1, 40})
  void aPowerCutAtAnyStepLosesNothingThatWasSynced(long from) {
    int finished = 0;
    for (int seed = 0; seed < 24 * 10; seed++) {
      SimDisk disk = new SimDisk();
      SegmentLog log = open(disk);
      long synced = 50;
      fill(log, synced, 1);
      SegmentEdit edit = new SegmentEdit(log, disk, from, EDITOR, 0);
      boolean isDone = false;
      disk.cutPowerAfter(seed % 24);
      try {
        edit.prepare();
        fill(log, 52, 1);
        synced = 52;
        edit.install();
        fill(log, 54, 1);
        synced = 54;
        if (seed / 24 % 2 == 0) {
          edit.close();
          isDone = true;
          finished++;
        }
      } catch (SimDisk.PowerCut _) {
        // Whatever was synced until then is checked below.
      }
      disk.powerLoss(new SplittableRandom(seed));
      disk.cutPowerAfter(Long.MAX_VALUE);

      for (Entry found : open(disk).entries(1, synced)) {
        long index = found.index();
        boolean isEdited = Arrays.equals(found.bytes(), edited(index));
        boolean mustBeEdited = isDone && index >= from && index <= edit.lastIndex();
        assertThat(
                isEdited
                    || (!mustBeEdited && Arrays.equals(found.bytes(), entry(index, 1).bytes())))
            .as("entry %d with seed %d", index, seed)
            .isTrue();
      }
    }
    assertThat(finished).as("the cuts reach past the last step").isPositive();
    assertThat(reported).isEmpty();
  }

  @Test
  void entriesThatAreReplacedDuringTheEditStayReplaced() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    fill(log, 22, 1);
    SegmentEdit edit = new SegmentEdit(log, disk, 1, EDITOR, 0);
    edit.prepare();
    log.truncateFrom(20);
    fill(log, 21, 2);
    edit.install();
    edit.close();

    SegmentLog reopened = open(disk);
    assertThat(reopened.last()).isEqualTo(new Position(2, 21));
    assertThat(reopened.entries(21, 21).getFirst().bytes()).isEqualTo(entry(21, 2).bytes());
    assertThat(reopened.entries(14, 14).getFirst().bytes()).isEqualTo(edited(14));
    assertThat(reopened.entries(14, 14).getFirst().isSameAs(entry(14, 1))).isTrue();
  }

  @Test
  void anEditThatBreaksAChecksumOrMeetsDamageChangesNothing() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    fill(log, 22, 1);
    String file = Segment.nameOf(1, Segment.SUFFIX);
    disk.damage(file, 300_000, 1);
    byte[] before = disk.content(file);

    SegmentEdit breaking =
        new SegmentEdit(log, disk, 1, (_, bytes, offset, _) -> ++bytes[offset] != 0, 0);
    assertThatThrownBy(breaking::prepare).hasMessageContaining("changed the checksum");
    breaking.close();
    SegmentEdit sound = new SegmentEdit(log, disk, 1, EDITOR, 0);
    assertThatThrownBy(sound::prepare).isInstanceOf(DamagedData.class);
    sound.close();

    assertThat(disk.files()).containsExactly(file);
    assertThat(disk.content(file)).isEqualTo(before);
    assertThat(reported).containsExactly(15L);
  }

  @Test
  void theNoteGoesBeforeAPeersEntriesAreWritten() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    fill(log, 22, 1);
    long generation = log.editNote().generation();
    log.editNote().save(generation, 22, new byte[] {1});
    fill(log, 23, 1);
    assertThat(open(disk).editNote().content()).containsExactly(1);

    disk.damage(Segment.nameOf(1, Segment.SUFFIX), 300_000, 1);
    log.mend(Objects.requireNonNull(log.findDamage(15)), List.of(entry(15, 1)));
    log.editNote().save(generation, 22, new byte[] {2});
    assertThat(open(disk).editNote().content()).isEmpty();

    log.editNote().save(log.editNote().generation(), 22, new byte[] {3});
    log.truncateFrom(22);
    fill(log, 22, 1);
    assertThat(open(disk).editNote().content()).isEmpty();
  }
}
