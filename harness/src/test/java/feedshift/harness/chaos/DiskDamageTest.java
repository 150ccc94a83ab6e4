package feedshift.harness.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskDamageTest {
  @TempDir Path dir;

  @Test
  void tearsOnlyTheNewestSegmentAndKeepsItsRecords() throws IOException {
    String records = "x".repeat(100);
    Path old = write("log-0/raft/001.log", records);
    Path newest = write("log-0/raft/002.log", records);
    assertThat(DiskDamage.tearLogTails(dir, new SplittableRandom(1))).isEqualTo(1);
    assertThat(old).hasContent(records);
    assertThat(Files.readString(newest, StandardCharsets.ISO_8859_1))
        .startsWith(records)
        .hasSizeGreaterThan(100);
  }

  @Test
  void flipsBitsOutsideTheRaftLogs() throws IOException {
    Path log = write("log-0/raft/001.log", "log");
    Path rows = write("shard/1.rows", "rows");
    SplittableRandom random = new SplittableRandom(1);
    while (DiskDamage.flipBits(dir, random) == 0) {
      assertThat(rows).hasContent("rows");
    }
    assertThat(Files.readString(rows, StandardCharsets.ISO_8859_1)).hasSize(4).isNotEqualTo("rows");
    assertThat(log).hasContent("log");
  }

  @Test
  void aRestoredCopyHoldsNothingNewer() throws IOException {
    Path file = write("node/a/file", "old");
    DiskDamage.copy(dir.resolve("node"), dir.resolve("copy"));
    write("node/a/file", "new");
    Path later = write("node/later", "new");
    DiskDamage.copy(dir.resolve("copy"), dir.resolve("node"));
    assertThat(file).hasContent("old");
    assertThat(later).doesNotExist();
  }

  private Path write(String name, String text) throws IOException {
    Files.createDirectories(dir.resolve(name).getParent());
    return Files.writeString(dir.resolve(name), text);
  }
}
