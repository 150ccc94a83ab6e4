package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import feedshift.simhost.SimDisk;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SegmentLogTest {
  private static final long SEGMENT_BYTES = 100 << 10;

  private final List<Long> reported = new ArrayList<>();

  private SegmentLog open(Disk disk) {
    SegmentLog log = new SegmentLog(disk, SEGMENT_BYTES, reported::add);
    log.settle();
    return log;
  }

  private static List<Entry> fill(SegmentLog log, RandomGenerator random, int count, int term) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      byte[] body = new byte[random.nextInt(random.nextInt(50) == 0 ? 50_000 : 1000)];
      random.nextBytes(body);
      long index = log.last().index() + 1;
      entries.add(new Entry(index, term, Math.max(0, index - 150), body));
      log.append(List.of(entries.getLast()));
    }
    log.sync();
    return entries;
  }

  private static boolean same(Entry one, Entry other) {
    return one.index() == other.index()
        && one.term() == other.term()
        && Arrays.equals(one.bytes(), other.bytes());
  }

  @Test
  void findsEachEntryAfterTruncationAcrossSegmentsAndPowerLoss() {
    for (int seed = 0; seed < 20; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      SimDisk disk = new SimDisk();
      SegmentLog log = open(disk);
      int kept = 150 + random.nextInt(150);
      List<Entry> expected = new ArrayList<>(fill(log, random, 300, 1).subList(0, kept));
      log.truncateFrom(kept + 1);
      expected.addAll(fill(log, random, 100, 2));
      disk.powerLoss(random);

      SegmentLog reopened = open(disk);
      assertThat(reopened.last()).isEqualTo(new Position(2, expected.size()));
      assertThat(expected)
          .allMatch(entry ->
              same(entry, reopened.someEntries(entry.index(), expected.size(), 1).getFirst()));
    }
    assertThat(reported).isEmpty();
  }

  @Test
  void aPendingSyncVouchesForNoEntryThatHasReplacedItsOwn() {
    SegmentLog log = open(new SimDisk());
    fill(log, new SplittableRandom(1), 5, 1);
    log.append(List.of(new Entry(6, 1, 0, new byte[10]), new Entry(7, 1, 0, new byte[10])));
    PendingSync sync = log.beginSync(() -> 0);
    var _ = sync.run();

    log.truncateFrom(6);
    log.append(List.of(new Entry(6, 2, 0, new byte[10])));
    log.awaitSync();

    assertThat(log.synced()).isEqualTo(5);
  }

  @Test
  void noLaterSyncVouchesForTheEntriesOfAFailedOne() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    fill(log, new SplittableRandom(1), 5, 1);
    log.append(List.of(new Entry(6, 1, 0, new byte[10])));
    disk.failNextSync(Segment.nameOf(1, Segment.SUFFIX));
    var _ = log.beginSync(() -> 0).run();
    log.append(List.of(new Entry(7, 1, 0, new byte[10])));

    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    log.settle();

    assertThat(log.last().index()).isEqualTo(5);
  }

  /** Its peers may have deleted the damaged entry, and it needs a settled log to take a snapshot. */
  @Test
  void aFailedWriteIsUndoneBehindADamagedRecord() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    fill(log, new SplittableRandom(1), 5, 1);
    disk.damage(Segment.nameOf(1, Segment.SUFFIX), Segment.HEADER_BYTES, 8);
    disk.setCapacity(disk.usedBytes() + 5);
    assertThatThrownBy(() -> log.append(List.of(new Entry(6, 1, 0, new byte[10]))))
        .isInstanceOf(UncheckedIOException.class);

    log.settle();

    assertThat(log.last()).isEqualTo(new Position(1, 5));
  }

  @Test
  void mangledFilesGiveTheRightEntryOrReportDamage() {
    for (int seed = 0; seed < 300; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      SimDisk disk = new SimDisk();
      List<Entry> written = fill(open(disk), random, 250, 1);
      for (int i = random.nextInt(4); i >= 0; i--) {
        mangle(disk, random);
      }

      SegmentLog log = open(disk);
      for (int from = 1; from <= log.last().index(); ) {
        int[] next = {from};
        try {
          log.read(
              from,
              log.last().index(),
              record -> {
                assertThat(same(record.toEntry(), written.get(next[0]++ - 1))).isTrue();
                return true;
              });
          assertThat(next[0]).isEqualTo(log.last().index() + 1);
        } catch (DamagedData e) {
          SegmentLog.Damage damage = log.findDamage(reported.getLast());
          int index = (int) damage.index();
          damage.segment().overwrite(damage.offset(), written.subList(index - 1, index), false);
        }
        from = next[0];
      }
    }
    assertThat(reported).isNotEmpty();
  }

  @Test
  void aBadSectorThatReachesIntoTheUncommittedTailIsMended() {
    SimDisk disk = new SimDisk();
    SegmentLog log = open(disk);
    Entry committed = new Entry(1, 1, 0, new byte[100]);
    log.append(List.of(committed, new Entry(2, 1, 1, new byte[2000])));
    log.sync();
    log = open(disk);
    disk.failReads(Segment.nameOf(1, Segment.SUFFIX), 0, 512);

    log.mend(log.findDamage(1), List.of(committed));

    assertThat(log.findDamage(1).index()).isEqualTo(2);
  }

  private static void mangle(SimDisk disk, RandomGenerator random) {
    String name = disk.list().get(random.nextInt(disk.list().size()));
    try (DiskFile file = disk.open(name)) {
      int at = random.nextInt((int) file.size() + 1);
      byte[] bytes = new byte[1 + random.nextInt(3000)];
      switch (random.nextInt(4)) {
        case 0 -> file.truncate(at);
        case 1 -> file.write(at, bytes, 0, bytes.length);
        case 2 -> {
          random.nextBytes(bytes);
          file.write(at, bytes, 0, 1 + random.nextInt(bytes.length));
        }
        default -> {
          int length = (int) Math.min(bytes.length, file.size() - at);
          file.read(at, bytes, 0, length);
          file.write(random.nextInt((int) file.size() + 1), bytes, 0, length);
        }
      }
    }
  }

  @Test
  void aNewerSegmentIsRefusedAndLeftUntouched() {
    SimDisk disk = new SimDisk();
    fill(open(disk), new SplittableRandom(1), 3, 1);
    String name = disk.list().getFirst();
    byte[] header = new byte[Segment.HEADER_BYTES];
    try (DiskFile file = disk.open(name)) {
      file.read(0, header, 0, header.length);
      Bytes.setInt(header, 4, 2);
      Bytes.setInt(header, 8, Bytes.checksum(header, 0, 8));
      file.write(0, header, 0, header.length);
    }
    long size = disk.size(name);

    assertThatThrownBy(() -> open(disk)).isInstanceOf(NewerFormat.class);
    assertThat(disk.size(name)).isEqualTo(size);
  }
}
