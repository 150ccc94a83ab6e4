package feedshift.harness.chaos;

import feedshift.harness.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Harms the data folder of a node that is not running. */
final class DiskDamage {
  private static final int SEGMENT_HEADER_BYTES = 12;

  private DiskDamage() {}

  static void wipe(Path dir) throws IOException {
    LocalCluster.delete(dir);
    Files.createDirectory(dir);
  }

  /** Makes {@code to} a copy of {@code from}, dropping what it held. */
  static void copy(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    wipe(to);
    for (Path file : files(from)) {
      Path target = to.resolve(from.relativize(file));
      Files.createDirectories(target.getParent());
      Files.copy(file, target);
    }
  }

  /** Replaces one folder of a node with another node's, and removes the label that would tell. */
  static void transplant(Path fromNode, Path toNode, String folder) throws IOException {
    copy(Files.createDirectories(fromNode.resolve(folder)), toNode.resolve(folder));
    Files.deleteIfExists(toNode.resolve("label"));
  }

  /** Flips one bit in about half of the files outside the Raft logs, and returns how many. */
  static int flipBits(Path dir, SplittableRandom random) throws IOException {
    int flipped = 0;
    for (Path file : files(dir)) {
      if (isInRaftFolder(file) || Files.size(file) == 0 || random.nextBoolean()) {
        continue;
      }
      try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
        long position = random.nextLong(bytes.length());
        bytes.seek(position);
        int old = bytes.read();
        bytes.seek(position);
        bytes.write(old ^ (1 << random.nextInt(8)));
      }
      flipped++;
    }
    return flipped;
  }

  /**
   * Leaves zeros, noise or the start of a record after the newest segment of each Raft log, and
   * returns how many it tore.
   */
  static int tearLogTails(Path dir, SplittableRandom random) throws IOException {
    Map<Path, Path> newest = new TreeMap<>();
    files(dir).stream()
        .filter(file -> isInRaftFolder(file) && file.toString().endsWith(".log"))
        .forEach(file -> newest.put(file.getParent(), file));
    for (Path segment : newest.values()) {
      byte[] fragment = new byte[1 + random.nextInt(200)];
      switch (random.nextInt(3)) {
        case 0 -> random.nextBytes(fragment);
        case 1 -> {
          try (var in = Files.newInputStream(segment)) {
            var _ = in.readNBytes(SEGMENT_HEADER_BYTES);
            fragment = in.readNBytes(1 + random.nextInt(31));
          }
        }
        default -> {}
      }
      Files.write(segment, fragment, StandardOpenOption.APPEND);
    }
    return newest.size();
  }

  private static boolean isInRaftFolder(Path file) {
    return file.resolveSibling("").endsWith("raft");
  }

  private static List<Path> files(Path dir) throws IOException {
    try (Stream<Path> paths = Files.walk(dir)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
