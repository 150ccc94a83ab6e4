package feedshift.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A temporary folder. On close or Ctrl-C it stops the servers that use it, and is deleted. */
final class Scratch implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("feedshift-peers-");
  private final List<Runnable> stops = new ArrayList<>();
  private boolean isClosed;

  Scratch() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path resolve(String name) {
    return folder.resolve(name);
  }

  synchronized void onClose(Runnable stop) {
    stops.add(stop);
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      try {
        stops.forEach(Runnable::run);
      } finally {
        Folders.delete(folder);
      }
    }
  }
}
