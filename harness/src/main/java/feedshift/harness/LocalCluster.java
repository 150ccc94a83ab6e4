package feedshift.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster in a temporary folder, which is stopped and deleted on close or on Ctrl-C. */
final class LocalCluster implements AutoCloseable {
  private static final String LAUNCHER_PROPERTY = "feedshift.launcher";

  private final String launcher;
  private final Path dir;
  private @Nullable Process starting;
  private boolean closed;

  LocalCluster() {
    String path = System.getProperty(LAUNCHER_PROPERTY);
    if (path == null) {
      throw new RunFailed("run this through bin/feedshift, which sets " + LAUNCHER_PROPERTY);
    }
    launcher = path;
    try {
      dir = Files.createTempDirectory("feedshift-");
    } catch (IOException e) {
      throw new RunFailed("cannot make a temporary folder", e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path dir() {
    return dir;
  }

  Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  /** Runs {@code local up} with more options, and returns when the cluster is ready. */
  void up(List<String> options) {
    Process process;
    synchronized (this) {
      if (closed) {
        throw new RunFailed("interrupted");
      }
      process = launch("up", options);
      starting = process;
    }
    await(process, "up");
  }

  /** Leaves the cluster running after this process ends. */
  synchronized void keep() {
    closed = true;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (starting != null && starting.isAlive()) {
      List<ProcessHandle> nodes = starting.descendants().toList();
      starting.destroyForcibly().onExit().join();
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
    if (Files.exists(clusterFile())) {
      await(launch("down", List.of()), "down");
    }
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new RunFailed("cannot delete " + dir, e);
    }
  }

  private Process launch(String verb, List<String> options) {
    List<String> command =
        new ArrayList<>(List.of(launcher, "local", verb, "--dir", dir.toString()));
    command.addAll(options);
    try {
      return new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(output(verb).toFile())
          .start();
    } catch (IOException e) {
      throw new RunFailed("cannot run " + launcher, e);
    }
  }

  private void await(Process process, String verb) {
    if (process.onExit().join().exitValue() != 0) {
      try {
        throw new RunFailed("`local " + verb + "` failed:\n" + Files.readString(output(verb)));
      } catch (IOException e) {
        throw new RunFailed("`local " + verb + "` failed", e);
      }
    }
  }

  private Path output(String verb) {
    return dir.resolve("local-" + verb + ".log");
  }
}
