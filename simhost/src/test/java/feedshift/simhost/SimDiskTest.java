package feedshift.simhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimDiskTest {
  @Test
  void aPowerLossKeepsSyncedBytesAndMayLoseOrTearTheRest() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimDisk disk = new SimDisk();
      DiskFile file = disk.open("log");
      write(file, 0, "safe");
      file.sync();
      disk.sync();
      write(file, 4, "ab");
      disk.open("unsynced");
      disk.powerLoss(new SplittableRandom(seed));
      outcomes.add(text(disk.open("log")));
      outcomes.add(disk.list().toString());
    }
    assertThat(outcomes).containsOnly("safe", "safea", "safeab", "[log]", "[log, unsynced]");
  }

  @Test
  void aMappingShowsWritesAndDamageAfterGrowthAndDeletion() {
    SimDisk disk = new SimDisk();
    DiskFile file = disk.folder("runs").open("one");
    file.write(0, new byte[3], 0, 3);
    MemorySegment mapped = file.map(1, 2);
    file.write(3, new byte[10_000], 0, 10_000);
    disk.damage("runs/one", 2, 1);
    disk.delete("runs");
    file.write(0, new byte[] {4, 5}, 0, 2);
    assertThat(mapped.toArray(ValueLayout.JAVA_BYTE)).containsExactly(5, -1);
    assertThat(disk.files()).isEmpty();
  }

  @Test
  void aFullDiskFailsWritesUntilSpaceIsFreed() {
    SimDisk disk = new SimDisk();
    disk.setCapacity(6);
    write(disk.open("old"), 0, "1234");
    DiskFile file = disk.open("new");
    assertThatThrownBy(() -> write(file, 0, "abcd")).isInstanceOf(UncheckedIOException.class);
    disk.delete("old");
    write(file, 0, "abcd");
    assertThat(disk.freeBytes()).isEqualTo(2);
  }

  @Test
  void aSnapshotBringsBackAnOldDisk() {
    SimDisk disk = new SimDisk();
    write(disk.open("file"), 0, "old");
    SimDisk.Snapshot snapshot = disk.snapshot();
    write(disk.open("file"), 0, "newer");
    disk.wipe();
    assertThat(disk.list()).isEmpty();
    disk.restore(snapshot);
    assertThat(text(disk.open("file"))).isEqualTo("old");
  }

  private static void write(DiskFile file, long position, String text) {
    file.write(position, text.getBytes(StandardCharsets.UTF_8), 0, text.length());
  }

  private static String text(DiskFile file) {
    byte[] bytes = new byte[(int) file.size()];
    file.read(0, bytes, 0, bytes.length);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
