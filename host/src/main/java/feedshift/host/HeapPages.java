package feedshift.host;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the whole heap its pages ahead of use. In a virtual machine the first touch of a page can
 * hold a core, and a safepoint, for milliseconds. The JVM's own options for this would delay the
 * node's start, and get huge pages for ZGC only on a tuned machine.
 */
final class HeapPages {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);

  /** ZGC keeps the heap in a memory file of this name. Other collectors' heaps are left alone. */
  private static final String HEAP_FILE = "/memfd:java_heap";

  private HeapPages() {}

  static void prepareInBackground() {
    Thread.ofPlatform().daemon().name("heap-pages").start(HeapPages::prepare);
  }

  private static void prepare() {
    // Not the idle priority: the kernel locks each page while it works on it.
    Linux.demote(Linux.threadId(), Linux.Policy.BATCH, BackgroundPriority.NICENESS);
    long began = System.nanoTime();
    heapFile()
        .ifPresent(file -> {
          long bytes = Linux.populate(file, file.toFile().length());
          LOG.info(
              "Prepared {} MiB of heap in {} ms",
              bytes >> 20,
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began));
        });
  }

  private static Optional<Path> heapFile() {
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : open) {
        if (target(descriptor).startsWith(HEAP_FILE)) {
          return Optional.of(descriptor);
        }
      }
    } catch (IOException e) {
      LOG.debug("The heap gets its pages as it is used", e);
    }
    return Optional.empty();
  }

  private static String target(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException closedMeanwhile) {
      return "";
    }
  }
}
