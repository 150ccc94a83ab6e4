package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.group.Retention;
import feedshift.simhost.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of nine entries, three to a segment. */
class ClosedLogTest {
  private final SimDisk disk = new SimDisk();
  private final List<String> flaws = new ArrayList<>();

  ClosedLogTest() {
    SegmentLog log = new SegmentLog(disk, 300, _ -> {});
    log.settle();
    for (int index = 1; index <= 9; index++) {
      log.append(List.of(new Entry(index, 1, index - 1, new byte[70])));
    }
    log.sync();
  }

  private List<Long> readAll(long reached) {
    List<Long> read = new ArrayList<>();
    try (ClosedLog log = new ClosedLog(disk, new Retention.Local(), reached)) {
      for (long index = 1; index != ClosedLog.END; ) {
        ClosedLog.Found found = log.read(index);
        if (found.entry() != null) {
          read.add(index);
        } else if (found.flaw() != null) {
          flaws.add(found.flaw());
        }
        index = found.next();
      }
    }
    return read;
  }

  @Test
  void aWholeLogHasNoFlaw() {
    assertThat(readAll(9)).hasSize(9);
    assertThat(flaws).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4, 7})
  void anyMissingSegmentIsNamedAndTheOthersAreRead(long first) {
    disk.delete(Segment.nameOf(first, Segment.SUFFIX));
    disk.delete(Segment.nameOf(first, Segment.INDEX_SUFFIX));
    assertThat(readAll(0)).hasSize(6).doesNotContain(first);
    assertThat(flaws).singleElement().asString().contains("entry " + first);
  }

  @Test
  void aLogThatEndsBeforeWhatWasDerivedFromItIsNamed() {
    assertThat(readAll(10)).hasSize(9);
    assertThat(flaws).singleElement().asString().contains("entry 10");
  }
}
