package feedshift.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Trial settings. Each line of the file is one, and they take turns by the second. */
@SuppressWarnings("all")
public final class Lab {
  private static volatile List<Map<String, Double>> settings = List.of(Map.of());
  private static volatile long readAt;
  private static @Nullable FileChannel lockFile;

  public static double get(String name, double otherwise) {
    long now = System.currentTimeMillis();
    if (now - readAt > 2000) {
      readAt = now;
      try {
        List<Map<String, Double>> read = new ArrayList<>();
        for (String line : Files.readAllLines(Path.of(System.getenv("LAB"), "knobs"))) {
          Map<String, Double> one = new HashMap<>();
          for (String pair : line.split(" ")) {
            one.put(pair.split("=")[0], Double.valueOf(pair.split("=")[1]));
          }
          read.add(one);
        }
        settings = read.isEmpty() ? settings : read;
      } catch (IOException | RuntimeException e) {
      }
    }
    List<Map<String, Double>> all = settings;
    return all.get((int) (now / 1000 % all.size())).getOrDefault(name, otherwise);
  }

  public static boolean on(String name) {
    return get(name, 0) > 0;
  }

  public static void locked(int lane, Runnable work) {
    try {
      if (lockFile == null) {
        lockFile =
            FileChannel.open(
                Path.of(System.getenv("LAB"), "lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
      }
      try (FileLock lock = lockFile.lock(lane, 1, false)) {
        work.run();
      }
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
