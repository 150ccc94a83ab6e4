package feedshift.simhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.SmallFile;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Lives here because it needs a simulated disk, which depends on the runtime. */
class SmallFileTest {
  record Vote(long term) {}

  private static SmallFile<Vote> file(Disk disk, int version) {
    return new SmallFile<>(disk, "vote", version, Codec.of(Vote.class));
  }

  @Test
  void aPowerCutAtAnyStepLeavesTheOldRecordOrTheNew() {
    Set<Vote> afterCuts = new HashSet<>();
    for (int seed = 0; seed < 400; seed++) {
      SimDisk disk = new SimDisk();
      assertThat(file(disk, 1).read()).isNull();
      file(disk, 1).replaceDurably(new Vote(1));
      disk.cutPowerAfter(seed % 8);
      try {
        file(disk, 1).replaceDurably(new Vote(2));
        disk.powerLoss(new SplittableRandom(seed));
        assertThat(file(disk, 1).read()).isEqualTo(new Vote(2));
      } catch (SimDisk.PowerCut _) {
        disk.powerLoss(new SplittableRandom(seed));
        afterCuts.add(file(disk, 1).read());
      }
    }
    assertThat(afterCuts).containsOnly(new Vote(1), new Vote(2));
  }

  @Test
  void damageAnywhereIsNoticed() {
    SimDisk disk = new SimDisk();
    file(disk, 1).replaceDurably(new Vote(1));
    for (int at = 0; at < disk.size("vote"); at++) {
      disk.damage("vote", at, 1);
      assertThatThrownBy(file(disk, 1)::read).isInstanceOf(DamagedData.class);
      disk.damage("vote", at, 1);
    }
  }

  @Test
  void aNewerVersionIsRefused() {
    SimDisk disk = new SimDisk();
    file(disk, 2).replaceDurably(new Vote(1));
    assertThatThrownBy(file(disk, 1)::read).isInstanceOf(NewerFormat.class);
  }
}
