package feedshift.host.disk;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkerTest {
  private static final long MIB = 1 << 20;
  private static final long BYTES = 20 * MIB;

  @TempDir Path folder;

  private final List<Runnable> tasks = new ArrayList<>();
  private Runnable onRest = () -> {};
  private final Shrinker shrinker = new Shrinker(tasks::add, _ -> onRest.run());

  @Test
  void aLargeFileLosesItsNameAtOnceAndItsSpaceInSmallPieces() throws IOException {
    Disk disk = new FileDisk(folder, shrinker);
    largeFile(disk.folder("shard"), "rows").close();
    List<Long> mebibytesAtRests = new ArrayList<>();
    onRest =
        () ->
            mebibytesAtRests.add(Io.get(() -> Files.size(descriptorOfDeleted("shard/rows"))) / MIB);

    disk.delete("shard");
    assertThat(disk.list()).isEmpty();
    assertThat(shrinker.owedBytes()).isEqualTo(BYTES);

    tasks.forEach(Runnable::run);

    assertThat(mebibytesAtRests).containsExactly(16L, 12L, 8L, 4L);
    assertThat(shrinker.owedBytes()).isZero();
  }

  @Test
  void oneThatIsStillOpenStaysWholeWhateverItIsCalled() {
    Disk disk = new FileDisk(folder, shrinker);
    try (DiskFile file = largeFile(disk, "draft")) {
      disk.rename("draft", "rows");

      disk.delete("rows");
      tasks.forEach(Runnable::run);

      assertThat(disk.list()).isEmpty();
      assertThat(file.size()).isEqualTo(BYTES);
    }
  }

  @Test
  void soDoesOneThatHasASecondName() throws IOException {
    Disk disk = new FileDisk(folder, shrinker);
    largeFile(disk, "rows").close();
    Path backup = Files.createLink(folder.resolve("backup"), folder.resolve("rows"));
    Files.createSymbolicLink(folder.resolve("link"), backup);

    disk.delete("rows");
    disk.delete("link");
    tasks.forEach(Runnable::run);

    assertThat(disk.list()).containsExactly("backup");
    assertThat(backup).hasSize(BYTES);
  }

  @Test
  void soDoesOneThatABackupIsReading() throws IOException {
    Disk disk = new FileDisk(folder, shrinker);
    largeFile(disk, "rows").close();
    try (FileChannel backup = FileChannel.open(folder.resolve("rows"))) {
      disk.delete("rows");
      tasks.forEach(Runnable::run);

      assertThat(disk.list()).isEmpty();
      assertThat(backup.size()).isEqualTo(BYTES);
    }
  }

  /** The descriptor's link stands for a name that was opened just before it went. */
  @Test
  void soDoesOneThatIsOpenedWhileItIsDeleted() throws IOException {
    Disk disk = new FileDisk(folder, shrinker);
    largeFile(disk, "rows").close();
    disk.delete("rows");
    try (FileChannel backup = FileChannel.open(descriptorOfDeleted("rows"))) {
      tasks.forEach(Runnable::run);

      assertThat(backup.size()).isEqualTo(BYTES);
      assertThat(shrinker.owedBytes()).isZero();
    }
  }

  /** Goes by the shrinker's own descriptor, since another would keep the file whole. */
  private Path descriptorOfDeleted(String name) throws IOException {
    Path deleted = folder.toRealPath().resolve(name + " (deleted)");
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(deleted)) {
            return descriptor;
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed this one.
        }
      }
    }
    throw new NoSuchFileException(deleted.toString());
  }

  private static DiskFile largeFile(Disk disk, String name) {
    DiskFile file = disk.open(name);
    file.write(BYTES - 1, new byte[1], 0, 1);
    return file;
  }
}
