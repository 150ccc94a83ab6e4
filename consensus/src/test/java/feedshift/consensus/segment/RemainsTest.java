package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.simhost.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Some records are destroyed whole, and a peer offers others of the same sizes. */
class RemainsTest {
  private static final int ONE_FILE = 100 << 10;

  /** The even terms between them are those of leaders whose records were never committed. */
  private static final int[] TERMS = {1, 1, 1, 3, 5, 5, 7, 9, 9, 9, 11};

  /** A log with a run of destroyed records, which all lie in one file. */
  private record Gap(SimDisk disk, SegmentLog log, List<Entry> destroyed) {
    List<Entry> recognize(List<Entry> offered) {
      var damage = Objects.requireNonNull(log.findDamage(destroyed.getFirst().index()));
      return Remains.recognize(log, damage, offered);
    }

    /** What a disk holds whose log has parted from this one at a place in the gap. */
    List<Entry> staleFrom(int place) {
      List<Entry> stale = new ArrayList<>(destroyed.subList(0, place));
      destroyed.stream().skip(place).map(RemainsTest::ofTheTermBefore).forEach(stale::add);
      return stale;
    }

    @Override
    public String toString() {
      return "records %d to %d of %s"
          .formatted(destroyed.getFirst().index(), destroyed.getLast().index(), disk.list());
    }
  }

  /** The first file ends after each record in turn. */
  static IntStream fileSizes() {
    List<Entry> entries = entries(true);
    return IntStream.rangeClosed(1, entries.size())
        .map(count -> Segment.HEADER_BYTES + bytesOf(entries.subList(0, count)));
  }

  @ParameterizedTest
  @MethodSource("fileSizes")
  void everyGapTakesTheRightRecords(int fileBytes) {
    assertThat(everyGap(entries(true), fileBytes))
        .isNotEmpty()
        .allSatisfy(gap -> assertThat(gap.recognize(gap.destroyed)).isEqualTo(gap.destroyed));
  }

  @ParameterizedTest
  @MethodSource("fileSizes")
  void noGapTakesAStaleRecord(int fileBytes) {
    for (boolean namesTerms : List.of(true, false)) {
      for (Gap gap : everyGap(entries(namesTerms), fileBytes)) {
        for (int place = 0; place < gap.destroyed.size(); place++) {
          assertThat(gap.recognize(gap.staleFrom(place))).as("%s from %d", gap, place).isEmpty();
        }
      }
    }
  }

  @Test
  void theRightRecordsAreTakenFromALogThatPartsAfterThem() {
    List<Entry> entries = entries(true);
    Gap gap = gap(entries, ONE_FILE, 2, 4);
    List<Entry> offered = new ArrayList<>(gap.destroyed);
    offered.add(ofTheTermBefore(entries.get(4)));

    assertThat(gap.recognize(offered)).isEqualTo(gap.destroyed);
  }

  @Test
  void anOpeningRecordThatNamesNoTermProvesNothing() {
    Gap gap = gap(entries(false), ONE_FILE, 3, 4);

    assertThat(gap.recognize(gap.destroyed)).isEmpty();
  }

  @Test
  void aGapThatGoesOnInTheNextFileWaitsForThatFile() {
    List<Entry> entries = entries(true);
    Gap gap = gap(entries, Segment.HEADER_BYTES + bytesOf(entries.subList(0, 4)), 3, 4);
    gap.disk.damage(Segment.nameOf(5, Segment.SUFFIX), Segment.HEADER_BYTES, entries.get(4).size());
    assertThat(gap.recognize(gap.destroyed)).isEmpty();

    gap.log.mend(Objects.requireNonNull(gap.log.findDamage(5)), entries.subList(4, 5));
    assertThat(gap.recognize(gap.destroyed)).isEqualTo(gap.destroyed);
  }

  @Test
  void anOpeningRecordKeepsItsTermBeforeOnTheDisk() {
    SimDisk disk = new SimDisk();
    write(disk, entries(true), ONE_FILE).close();

    assertThat(new SegmentLog(disk, ONE_FILE, _ -> {}).entries(1, TERMS.length))
        .extracting(Entry::termBefore)
        .containsExactly(0, 0, 0, 1, 3, 0, 5, 7, 0, 0, 9);
  }

  private static List<Gap> everyGap(List<Entry> entries, int fileBytes) {
    SegmentLog whole = write(new SimDisk(), entries, fileBytes);
    List<Gap> gaps = new ArrayList<>();
    for (int from = 0; from < entries.size(); from++) {
      long fileEnd = whole.lastIndexOf(Objects.requireNonNull(whole.localSegmentOf(from + 1)));
      for (int to = from + 1; to <= Math.min(fileEnd, entries.size()); to++) {
        gaps.add(gap(entries, fileBytes, from, to));
      }
    }
    return gaps;
  }

  /** Destroys {@code entries.subList(from, to)}. */
  private static Gap gap(List<Entry> entries, int fileBytes, int from, int to) {
    SimDisk disk = new SimDisk();
    SegmentLog log = write(disk, entries, fileBytes);
    Segment file = Objects.requireNonNull(log.localSegmentOf(from + 1));
    int start = Segment.HEADER_BYTES + bytesOf(entries.subList((int) file.firstIndex() - 1, from));
    List<Entry> destroyed = entries.subList(from, to);
    disk.damage(file.name(), start, bytesOf(destroyed));
    return new Gap(disk, log, destroyed);
  }

  private static SegmentLog write(SimDisk disk, List<Entry> entries, int fileBytes) {
    SegmentLog log = new SegmentLog(disk, fileBytes, _ -> {});
    log.settle();
    log.append(entries);
    log.sync();
    return log;
  }

  private static List<Entry> entries(boolean namesTerms) {
    List<Entry> entries = new ArrayList<>();
    int before = 0;
    for (int term : TERMS) {
      int index = entries.size() + 1;
      entries.add(
          term == before
              ? new Entry(index, term, index - 1, new byte[10])
              : Entry.opening(index, term, index - 1, namesTerms ? before : 0));
      before = term;
    }
    return entries;
  }

  /** Term 1 has none before it, and takes the one after. */
  private static Entry ofTheTermBefore(Entry entry) {
    return new Entry(
        entry.index(),
        Math.max(2, entry.term() - 1),
        entry.committed(),
        entry.internal(),
        entry.bytes(),
        entry.termBefore());
  }

  private static int bytesOf(List<Entry> entries) {
    return entries.stream().mapToInt(Entry::size).sum();
  }
}
