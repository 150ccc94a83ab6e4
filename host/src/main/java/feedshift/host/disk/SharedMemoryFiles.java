package feedshift.host.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.core.config.PrivateFiles;
import feedshift.runtime.MachineMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;

/** Keeps each number in a file of {@code /dev/shm}, which Linux holds in memory. */
public final class SharedMemoryFiles implements MachineMemory {
  private static final Path FOLDER = Path.of("/dev/shm");

  private final String prefix;

  /** The names leave out the data folder, so a start on any other folder takes the numbers too. */
  public SharedMemoryFiles(String cluster, int node) {
    prefix = "feedshift-" + UUID.nameUUIDFromBytes(cluster.getBytes(UTF_8)) + "-" + node + "-";
  }

  @Override
  public void leave(String name, long number) {
    Path file = FOLDER.resolve(prefix + name);
    Io.run(() -> {
      // Anyone can write to the folder, so a file that is already there is not used.
      Files.deleteIfExists(file);
      Files.createFile(file, PrivateFiles.FILE);
      Files.write(file, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    });
  }

  @Override
  public long take(String name) {
    Path file = FOLDER.resolve(prefix + name);
    try {
      boolean isWhole =
          Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && Files.size(file) == Long.BYTES;
      long number = isWhole ? ByteBuffer.wrap(Files.readAllBytes(file)).getLong() : 0;
      return Files.deleteIfExists(file) ? number : 0;
    } catch (IOException _) {
      // A number that cannot be removed could be taken twice.
      return 0;
    }
  }
}
