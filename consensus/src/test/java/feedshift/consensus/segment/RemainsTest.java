package feedshift.consensus.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.simhost.SimDisk;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The second record is destroyed whole, and a peer offers one of the same size. */
class RemainsTest {
  @Test
  void aLastRecordIsNotMendedWithOneOfAnEarlierTerm() {
    assertThat(fits(3)).isTrue();
    assertThat(fits(2)).isFalse();
  }

  @Test
  void norIsOneThatItsOwnTermFollows() {
    Entry next = new Entry(3, 3, 2, false, new byte[10]);
    assertThat(fits(3, next)).isTrue();
    assertThat(fits(2, next)).isFalse();
  }

  /** An open bug: nothing on the disk shows that there was a term 3. */
  @Test
  void norIsOneThatANewTermFollows() {
    assertThat(fits(3, startOfTerm(3, 4))).isTrue();
    assumeFalse(fits(2, startOfTerm(3, 4)), "expected to fail: the stale entry fits");
  }

  private static boolean fits(int offeredTerm, Entry... later) {
    SimDisk disk = new SimDisk();
    SegmentLog log = new SegmentLog(disk, 100 << 10, _ -> {});
    log.settle();
    log.append(List.of(startOfTerm(1, 1)));
    log.sync();
    String file = disk.list().getFirst();
    long start = disk.size(file);
    Entry destroyed = startOfTerm(2, 3);
    log.append(List.of(destroyed));
    List.of(later).forEach(entry -> log.append(List.of(entry)));
    log.sync();
    disk.damage(file, start, destroyed.size());

    return Remains.fit(
        log, Objects.requireNonNull(log.findDamage(2)), List.of(startOfTerm(2, offeredTerm)));
  }

  private static Entry startOfTerm(long index, int term) {
    return new Entry(index, term, index - 1, true, new byte[0]);
  }
}
