package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScratchFileTest {
  @Test
  void itClosesThoughItsFolderIsGone() {
    Disk disk = new SimWorld(1).host(0).disk();
    ScratchFile file = new Scratch(disk.folder("scratch")).newFile();
    disk.delete("scratch");

    assertThatNoException().isThrownBy(file::close);
  }

  @Test
  void blocksThatAreWrittenAndReadTogetherComeBackWholeOrAsDamage() {
    Disk folder = new SimWorld(1).host(0).disk();
    Random random = new Random(2);
    List<byte[]> blocks = new ArrayList<>();
    try (ScratchFile file = new Scratch(folder).newFile()) {
      ScratchFile.Writer writer = file.new Writer(300_000);
      for (int i = 0; i < 300; i++) {
        blocks.add(new byte[1 + random.nextInt(i % 10 == 0 ? 500_000 : 60_000)]);
        random.nextBytes(blocks.getLast());
        writer.append(blocks.getLast(), blocks.getLast().length);
      }
      writer.flush();
      try (DiskFile raw = folder.open(folder.list().getFirst())) {
        raw.write(0, new byte[] {(byte) ~blocks.getFirst()[0]}, 0, 1);
      }

      byte[] buffer = new byte[500_000];
      assertThatThrownBy(() -> file.new Reader(0, 300, 900_000).read(buffer))
          .isInstanceOf(DamagedData.class);
      ScratchFile.Reader[] readers = {
        file.new Reader(2, 151, 400_000), file.new Reader(151, 300, 100_000)
      };
      for (int i = 0; i < 149; i++) {
        for (int run = 0; run < 2; run++) {
          int length = readers[run].read(buffer);
          assertThat(Arrays.copyOf(buffer, length)).isEqualTo(blocks.get(2 + 149 * run + i));
        }
      }
    }
  }

  @Test
  void readersOfNeighbouringRunsGetEveryBlockThoughEachDiscardsWhatItHasRead() {
    Disk folder = new SimWorld(1).host(0).disk();
    Random random = new Random(1);
    List<byte[]> blocks = new ArrayList<>();
    try (ScratchFile file = new Scratch(folder).newFile()) {
      for (int i = 0; i < 200; i++) {
        blocks.add(new byte[1 + random.nextInt(random.nextBoolean() ? 500_000 : 20_000)]);
        random.nextBytes(blocks.getLast());
        file.append(blocks.getLast(), blocks.getLast().length);
      }
      ScratchFile.Reader[] readers = {file.new Reader(0, 100), file.new Reader(100, 200)};
      byte[] buffer = new byte[500_000];
      for (int i = 0; i < 100; i++) {
        for (int run = 0; run < 2; run++) {
          int length = readers[run].read(buffer);
          assertThat(Arrays.copyOf(buffer, length)).isEqualTo(blocks.get(100 * run + i));
        }
      }
      try (DiskFile raw = folder.open(folder.list().getFirst())) {
        raw.read(0, buffer, 0, buffer.length);
        assertThat(buffer).containsOnly(0);
      }
    }
  }
}
