package feedshift.host.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import feedshift.core.config.PrivateFiles;
import feedshift.runtime.Host;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the memory that a cluster's nodes share if their data folders are on one disk. */
public final class DiskBoard {
  private static final Logger LOG = LoggerFactory.getLogger(DiskBoard.class);

  private DiskBoard() {}

  /** A node that cannot share it gets its own, and then takes more than its part of the disk. */
  public static MemorySegment of(String cluster, Path dataFolder) {
    try {
      Object device = Files.getAttribute(dataFolder, "unix:dev");
      return map(SharedMemoryFiles.pathOf(cluster, "disk-" + device));
    } catch (IOException e) {
      LOG.warn("this node cannot take turns at the disk with others: {}", e.toString());
      return MemorySegment.ofArray(new long[Host.DISK_BOARD_BYTES / Long.BYTES]);
    }
  }

  private static MemorySegment map(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), PrivateFiles.FILE)) {
      // Anyone can write to the folder, and a file's owner could crash this node by shortening it.
      if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(file + " belongs to another user");
      }
      // A full file system refuses this write. It would crash the node at a write to the mapping.
      channel.write(ByteBuffer.allocate(1), Host.DISK_BOARD_BYTES);
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, Host.DISK_BOARD_BYTES, Arena.ofAuto());
    }
  }
}
