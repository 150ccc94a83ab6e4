package feedshift.host.disk;

import feedshift.core.config.PrivateFiles;
import feedshift.host.os.Linux;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.io.File;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder on a real file system. Only its owner can use the files and folders that it makes. */
public final class FileDisk implements Disk {
  private final Path path;
  private final Tenancy tenancy;
  private final @Nullable Shrinker shrinker;

  /** Opens a folder, durably creating it if it is missing. It takes no lock. */
  public FileDisk(Path path) {
    this(path, null);
  }

  /** The same for a folder that no other process reads, whose large files can go piece by piece. */
  public FileDisk(Path path, @Nullable Shrinker shrinker) {
    this(path.toAbsolutePath(), new Tenancy(), shrinker);
  }

  private FileDisk(Path path, Tenancy tenancy, @Nullable Shrinker shrinker) {
    this.shrinker = shrinker;
    this.path = path;
    this.tenancy = tenancy;
    tenancy.run(() -> createDurably(path, PrivateFiles.FOLDER));
  }

  @Override
  public Disk folder(String name) {
    FileDisk inner = new FileDisk(path.resolve(name), tenancy, shrinker);
    // A folder from release 0.1.0 or from a backup may be open to others.
    Set<PosixFilePermission> wanted = PrivateFiles.FOLDER.value();
    if (!wanted.containsAll(Io.get(() -> Files.getPosixFilePermissions(inner.path)))) {
      Io.run(() -> Files.setPosixFilePermissions(inner.path, wanted));
    }
    return inner;
  }

  @Override
  public List<String> list() {
    return entries(path).stream()
        .map(entry -> entry.getFileName().toString())
        .filter(name -> !name.equals(FolderLock.FILE))
        .sorted()
        .toList();
  }

  @Override
  public DiskFile open(String name) {
    return tenancy.get(() -> {
      ChannelFile file = new ChannelFile(path.resolve(name), tenancy.openFiles::remove);
      tenancy.openFiles.add(file);
      return file;
    });
  }

  @Override
  public void delete(String name) {
    tenancy.run(() -> deleteTree(path.resolve(name)));
  }

  @Override
  public void rename(String from, String to) {
    tenancy.run(
        () -> Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void sync() {
    syncFolder(path);
  }

  @Override
  public long freeBytes() {
    return path.toFile().getUsableSpace() + (shrinker == null ? 0 : shrinker.owedBytes());
  }

  /** The size of all files in here, at any depth. */
  public long usedBytes() {
    return files(path.toFile()).mapToLong(File::length).sum();
  }

  /** Makes the next read of every file come from the device. */
  public void evict() {
    tenancy.openFiles.forEach(ChannelFile::unloadMappings);
    files(path.toFile()).forEach(file -> Linux.dropCachedPages(file.toPath()));
  }

  /** Makes the next read of one synced file come from the device. */
  public void evict(String name) {
    Linux.dropCachedPages(path.resolve(name));
  }

  /** Closes all files, and refuses every later change to this folder and those inside it. */
  public void closeFiles() {
    tenancy.end();
  }

  /** Tolerates deletes meanwhile. Omits the lock, which closing its file would release. */
  private static Stream<File> files(File root) {
    File[] inside = root.listFiles(file -> !file.getName().equals(FolderLock.FILE));
    return inside == null ? Stream.of(root) : Stream.of(inside).flatMap(FileDisk::files);
  }

  private static List<Path> entries(Path folder) {
    return Io.get(() -> {
      try (Stream<Path> entries = Files.list(folder)) {
        return entries.toList();
      }
    });
  }

  private void deleteTree(Path root) {
    if (Files.isDirectory(root, LinkOption.NOFOLLOW_LINKS)) {
      entries(root).forEach(this::deleteTree);
    }
    if (shrinker != null && shrinker.wants(root) && !isOpen(root) && shrinker.tryToDelete(root)) {
      return;
    }
    Io.run(() -> Files.deleteIfExists(root));
  }

  private boolean isOpen(Path file) {
    Object key = ChannelFile.keyOf(file);
    return tenancy.openFiles.stream().anyMatch(open -> open.key.equals(key));
  }

  private static void createDurably(Path folder, FileAttribute<?>... mode) {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Io.run(() -> Files.createDirectories(folder, mode));
      syncFolder(parent);
    }
  }

  private static void syncFolder(Path folder) {
    Io.run(() -> {
      try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
        channel.force(true);
      }
    });
  }
}
