package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.consensus.group.Retention;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.ForwardingDisk;
import feedshift.simhost.SimDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillerTest {
  private static final int RECORD_BYTES = 2000;
  private static final int PER_SEGMENT = 800;

  /** By this entry, the first segment has filler. */
  private static final int FILLED = (int) (Filler.LEAST_SEGMENT_BYTES / RECORD_BYTES) + 5;

  private static final String FIRST = Segment.nameOf(1, Segment.SUFFIX);

  private SimDisk disk = new SimDisk();

  private SegmentLog open() {
    SegmentLog log = new SegmentLog(disk, PER_SEGMENT * RECORD_BYTES, _ -> {});
    log.settle();
    return log;
  }

  private static Entry entry(long index, int term) {
    byte[] body = new byte[RECORD_BYTES - RecordCursor.HEADER_BYTES];
    new SplittableRandom(index * term).nextBytes(body);
    return new Entry(index, term, Math.max(0, index - 20), body);
  }

  private static void append(SegmentLog log, long through, int term) {
    while (log.last().index() < through) {
      log.append(List.of(entry(log.last().index() + 1, term)));
    }
  }

  private SegmentLog syncedLog(long entries) {
    SegmentLog log = open();
    append(log, entries, 1);
    log.sync();
    return log;
  }

  private static long endOf(long index) {
    return Segment.HEADER_BYTES + index * RECORD_BYTES;
  }

  private List<String> flawsOfClosedLog() {
    List<String> flaws = new ArrayList<>();
    try (ClosedLog log = new ClosedLog(disk, new Retention.Local(), 0)) {
      for (long index = 1; index != ClosedLog.END; ) {
        ClosedLog.Found found = log.read(index);
        if (found.flaw() != null) {
          flaws.add(found.flaw());
        }
        index = found.next();
      }
    }
    return flaws;
  }

  @Test
  void fewAppendsChangeTheFilesLengthAndAFullSegmentEndsWithItsLastRecord() {
    SegmentLog log = syncedLog(FILLED);
    Set<Long> lengths = new HashSet<>();
    for (long index = FILLED + 1; index <= PER_SEGMENT + 1; index++) {
      append(log, index, 1);
      lengths.add(disk.size(FIRST));
    }

    assertThat(lengths).hasSizeLessThan((PER_SEGMENT - FILLED) / 20);
    assertThat(disk.size(FIRST)).isEqualTo(endOf(PER_SEGMENT));
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndBringsNoRemovedEntryBack() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      disk = new SimDisk();
      long kept = (long) FILLED + random.nextInt(PER_SEGMENT - FILLED);
      SegmentLog log = syncedLog(kept + 15);
      log.truncateFrom(kept + 1);
      long synced = kept + 1 + random.nextInt(40);
      append(log, synced, 2);
      log.sync();
      append(log, synced + random.nextInt(15), 2);
      disk.powerLoss(random);

      SegmentLog reopened = open();
      assertThat(reopened.last().index()).isGreaterThanOrEqualTo(synced);
      assertThat(reopened.entries(1, reopened.last().index()))
          .allMatch(found -> found.isSameAs(entry(found.index(), found.index() > kept ? 2 : 1)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {RECORD_BYTES, Filler.BYTES})
  void aFailedWriteIsReportedAndItsDescriptorIsNotUsedAgain(int failingLength) {
    syncedLog(FILLED);
    SegmentLog log = new SegmentLog(losingADescriptor(failingLength), Long.MAX_VALUE, _ -> {});
    log.settle();

    assertThatThrownBy(() -> append(log, FILLED + 1, 1)).isInstanceOf(UncheckedIOException.class);
    log.settle();
    append(log, FILLED + 2, 1);
    log.sync();

    assertThat(open().last().index()).isEqualTo(FILLED + 2);
  }

  /** The first write of that length fails, and its descriptor then belongs to some other file. */
  private Disk losingADescriptor(int failingLength) {
    return new ForwardingDisk(disk) {
      private DiskFile lost;

      @Override
      public Disk folder(String name) {
        return inner.folder(name);
      }

      @Override
      public DiskFile open(String name) {
        return new File(inner.open(name)) {
          @Override
          public void read(long position, byte[] into, int offset, int length) {
            inner.read(position, into, offset, length);
          }

          @Override
          public void readUncached(long position, byte[] into, int offset, int length) {
            read(position, into, offset, length);
          }

          @Override
          public void writeUncached(long position, byte[] from, int offset, int length) {
            write(position, from, offset, length);
          }

          @Override
          public void write(long position, byte[] from, int offset, int length) {
            if (lost == null && length == failingLength) {
              lost = inner;
              throw new UncheckedIOException(new IOException("Bad file descriptor"));
            }
            if (!inner.equals(lost)) {
              inner.write(position, from, offset, length);
            }
          }
        };
      }
    };
  }

  @Test
  void fillerIsNoFlawOfALogThatWasSetAside() {
    syncedLog(FILLED);

    assertThat(disk.size(FIRST)).isGreaterThan(endOf(FILLED));
    assertThat(flawsOfClosedLog()).isEmpty();
    byte[] before = disk.content(FIRST);
    ClosedLogEdits.edit(disk, FIRST, (_, _, _, _) -> false, 0);
    assertThat(disk.content(FIRST)).isEqualTo(before);
  }

  @Test
  void aLastEntryThatHasTurnedToZerosIsStillAFlaw() {
    syncedLog(FILLED);
    try (DiskFile file = disk.open(FIRST)) {
      file.write(endOf(FILLED - 1), new byte[RECORD_BYTES], 0, RECORD_BYTES);
    }

    assertThat(flawsOfClosedLog()).singleElement().asString().contains("entry " + FILLED);
    ClosedLogEdits.edit(disk, FIRST, (_, _, _, _) -> false, 0);
    assertThat(flawsOfClosedLog()).singleElement().asString().contains("entry " + FILLED);
  }
}
