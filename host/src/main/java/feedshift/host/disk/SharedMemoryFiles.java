package feedshift.host.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import feedshift.core.config.PrivateFiles;
import feedshift.runtime.MachineMemory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;

/** Keeps each name's numbers in a file of {@code /dev/shm}, which Linux holds in memory. */
public final class SharedMemoryFiles implements MachineMemory {
  private static final Path FOLDER = Path.of("/dev/shm");
  private static final int MOST_BYTES = 4096;

  private record MappedCells(Path file, LongBuffer mapped) implements Cells {
    @Override
    public void set(long[] numbers) {
      mapped.put(0, numbers);
    }

    @Override
    public boolean areKept() {
      return Files.exists(file);
    }
  }

  private final String cluster;
  private final int node;

  /** The names leave out the data folder, so a start on any other folder takes the numbers too. */
  public SharedMemoryFiles(String cluster, int node) {
    this.cluster = cluster;
    this.node = node;
  }

  static Path pathOf(String cluster, String name) {
    return FOLDER.resolve(
        "feedshift-" + UUID.nameUUIDFromBytes(cluster.getBytes(UTF_8)) + "-" + name);
  }

  @Override
  public Cells keep(String name, int count) {
    Path file = pathOf(cluster, node + "-" + name);
    try {
      // Anyone can write to the folder, so a file that is already there is not used.
      Files.deleteIfExists(file);
      try (FileChannel channel =
          FileChannel.open(file, Set.of(CREATE_NEW, READ, WRITE), PrivateFiles.FILE)) {
        // If the folder is full, this write fails, where a store into the mapping would crash.
        channel.write(ByteBuffer.allocate(count * Long.BYTES));
        LongBuffer mapped = channel.map(MapMode.READ_WRITE, 0, channel.size()).asLongBuffer();
        return new MappedCells(file, mapped);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long[] take(String name) {
    Path file = pathOf(cluster, node + "-" + name);
    if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      return new long[0];
    }
    try {
      // The file is removed as soon as it is opened, so a failed read leaves nothing behind.
      byte[] bytes;
      try (InputStream in =
          Files.newInputStream(file, DELETE_ON_CLOSE, LinkOption.NOFOLLOW_LINKS)) {
        bytes = in.readNBytes(MOST_BYTES);
      }
      // Numbers that could not be removed could be taken twice.
      long[] numbers = new long[Files.notExists(file) ? bytes.length / Long.BYTES : 0];
      ByteBuffer.wrap(bytes).asLongBuffer().get(numbers);
      return numbers;
    } catch (IOException _) {
      return new long[0];
    }
  }
}
