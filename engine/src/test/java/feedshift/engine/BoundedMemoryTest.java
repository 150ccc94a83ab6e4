package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Pacer;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoundedMemoryTest {
  private static final long BUDGET = 150 << 10;

  @Test
  void aRunThatWasExpectedToBeSmallMovesToAFileWhenItIsNot() {
    Rig rig = new Rig(1, BUDGET);
    int files = 0;
    for (int cells = 100; files < 3; cells = cells * 3 / 2) {
      Model change = Model.random(rig.random, cells);
      Run run = change.build(rig.store.newRun(0, Pacer.NONE));
      assertThat(run instanceof FileRun || run.bytes() < 3 * BUDGET).isTrue();
      try (Snapshot snapshot = new RunsSnapshot(List.of(run))) {
        change.check(snapshot, rig.random);
      }
      files += run instanceof FileRun ? 1 : 0;
      rig.store.discard(run);
    }
  }

  @Test
  void versionsThatNobodyReadsKeepNoRunsWhileAnOlderOneStays() {
    Rig rig = new Rig(1, BUDGET);
    rig.append(100, false);
    long read = rig.store.version();
    for (int step = 0; step < 60; step++) {
      rig.store.forgetAfter(read);
      rig.append(2000, step % 2 == 0);
      rig.world.runFor(Rig.FLUSH_EVERY);
    }
    rig.store.forgetAfter(read);
    rig.check(read);
    rig.check(rig.store.version());
    assertThat(rig.store.read(read + 1)).isNull();

    long held = rig.store.bytes();
    rig.store.forgetBefore(rig.store.version());
    assertThat(held).isLessThan(rig.store.bytes() * 11 / 10);
  }
}
