package feedshift.harness;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster that is stopped, and its folder deleted, on close or on Ctrl-C. */
public final class LocalCluster implements AutoCloseable {
  private static final String LAUNCHER_PROPERTY = "feedshift.launcher";

  private final String launcher;
  private final Path dir;
  private final List<Process> commands = new ArrayList<>();
  private boolean keepFiles;
  private boolean closed;

  /** A null folder means a temporary one. */
  public LocalCluster(@Nullable Path folder) {
    this(folder, ownLauncher(), new Progress(System.err));
  }

  LocalCluster(@Nullable Path folder, Progress progress) {
    this(folder, ownLauncher(), progress);
  }

  LocalCluster(@Nullable Path folder, String launcher, Progress progress) {
    this.launcher = launcher;
    try {
      dir =
          folder == null
              ? Files.createTempDirectory("feedshift-")
              : Files.createDirectories(folder).toAbsolutePath();
    } catch (IOException e) {
      throw new RunFailed("cannot make the cluster's folder", e);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interrupt(progress)));
  }

  /** The {@code bin/feedshift} that started this process. */
  public static String ownLauncher() {
    String path = System.getProperty(LAUNCHER_PROPERTY);
    if (path == null) {
      throw new RunFailed("run this through bin/feedshift, which sets " + LAUNCHER_PROPERTY);
    }
    return path;
  }

  public Path dir() {
    return dir;
  }

  public Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  /** Runs {@code local up} with more options, and returns when the cluster is ready. */
  public void up(List<String> options) {
    run("up", options);
  }

  /** Runs a {@code local} command to its end. Several may run at once. */
  public void run(String verb, List<String> options) {
    run("local", verb, options);
  }

  /** The same for a verb of any command. */
  public void run(String command, String verb, List<String> options) {
    Process process;
    synchronized (this) {
      if (closed) {
        throw new RunFailed("interrupted");
      }
      process = launch(command, verb, options);
      commands.add(process);
    }
    await(process, command, verb);
  }

  /** Runs {@code feedshift node}, which {@code local down} stops like the others. */
  synchronized ProcessHandle boot(ClusterFile.Node node) {
    if (closed) {
      throw new RunFailed("interrupted");
    }
    try {
      String file = clusterFile().toRealPath().toString();
      return start(
              List.of(launcher, "node", "--config", file, "--name", node.name()),
              dir.resolve("logs/" + node.name() + ".log"))
          .toHandle();
    } catch (IOException e) {
      throw new RunFailed("cannot find " + clusterFile(), e);
    }
  }

  /** Removes what a stopped node has left in the machine's memory, as a loss of power does. */
  void clearSharedMemory(int node) {
    String id = Json.MAPPER.readTree(clusterFile()).path("id").asString();
    UUID cluster = UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8));
    String pattern = "feedshift-%s-%d-*".formatted(cluster, node);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/dev/shm"), pattern)) {
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new RunFailed("cannot remove /dev/shm/" + pattern, e);
    }
  }

  void copyLogsTo(Path folder) {
    try (Stream<Path> logs = Files.list(dir.resolve("logs"))) {
      Files.createDirectories(folder);
      for (Path log : logs.toList()) {
        Files.copy(log, folder.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      throw new RunFailed("cannot copy the nodes' logs to " + folder, e);
    }
  }

  /** Leaves the cluster running after this process ends. */
  synchronized void keep() {
    closed = true;
  }

  /** Leaves the folder in place when the cluster stops. */
  public synchronized void keepFiles(boolean keep) {
    keepFiles = keep;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    for (Process starting : commands.stream().filter(Process::isAlive).toList()) {
      List<ProcessHandle> nodes = starting.descendants().toList();
      starting.destroyForcibly().onExit().join();
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
    if (Files.exists(clusterFile())) {
      await(launch("local", "down", List.of()), "local", "down");
    }
    if (!keepFiles) {
      delete(dir);
    }
  }

  /** Deletes a folder and all that it holds. */
  public static void delete(Path dir) {
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new RunFailed("cannot delete " + dir, e);
    }
  }

  private synchronized void interrupt(Progress progress) {
    if (!closed) {
      progress.sayLast("Interrupted: stopping the cluster and deleting " + dir);
      close();
    }
  }

  private Process launch(String name, String verb, List<String> options) {
    List<String> command = new ArrayList<>(List.of(launcher, name, verb, "--dir", dir.toString()));
    command.addAll(options);
    return start(command, output(name, verb));
  }

  private static Process start(List<String> command, Path output) {
    try {
      return new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(output.toFile()))
          .start();
    } catch (IOException e) {
      throw new RunFailed("cannot run " + command.getFirst(), e);
    }
  }

  private void await(Process process, String name, String verb) {
    if (process.onExit().join().exitValue() != 0) {
      try {
        throw new RunFailed(
            "`" + name + " " + verb + "` failed:\n" + Files.readString(output(name, verb)));
      } catch (IOException e) {
        throw new RunFailed("`" + name + " " + verb + "` failed", e);
      }
    }
  }

  private Path output(String name, String verb) {
    return dir.resolve(name + "-" + verb + ".log");
  }
}
