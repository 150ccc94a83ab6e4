package feedshift.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Linux cgroup that limits the memory of its processes, their page cache included. */
public final class MemoryGroup implements AutoCloseable {
  private static final Path ROOT = Path.of("/sys/fs/cgroup");
  private static final String PROCESSES = "cgroup.procs";

  private final Path own;
  private final Path folder;
  private final Path events;

  /**
   * Version 1 of cgroups takes the new group inside this process's own. Version 2 allows no limits
   * below a group that has processes, so there it goes beside it.
   */
  public MemoryGroup(String name, long bytes) throws IOException {
    boolean version2 = Files.exists(ROOT.resolve("cgroup.controllers"));
    String controller = version2 ? "" : "memory";
    own =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .map(line -> line.split(":", 3))
            .filter(fields -> fields[1].equals(controller))
            .map(fields -> Path.of(ROOT.toString(), controller, fields[2]))
            .findFirst()
            .orElseThrow(() -> new IOException("this process is in no memory cgroup"));
    folder = version2 && !own.equals(ROOT) ? own.resolveSibling(name) : own.resolve(name);
    events = folder.resolve(version2 ? "memory.events" : "memory.oom_control");
    Files.createDirectory(folder);
    try {
      Files.writeString(
          folder.resolve(version2 ? "memory.max" : "memory.limit_in_bytes"), Long.toString(bytes));
    } catch (IOException e) {
      Files.delete(folder);
      throw e;
    }
  }

  /** The same command, to run inside the group from its first instruction. */
  public List<String> enclose(List<String> command) {
    String procs = folder.resolve(PROCESSES).toString();
    List<String> enclosed =
        new ArrayList<>(List.of("bash", "-c", "echo $$ >\"$0\" && exec \"$@\"", procs));
    enclosed.addAll(command);
    return enclosed;
  }

  /** Whether the kernel has killed a process of the group for want of memory. */
  boolean sawKill() throws IOException {
    return Files.readAllLines(events).stream().anyMatch(line -> line.matches("oom_kill [1-9]\\d*"));
  }

  /** Moves the processes back to this process's own group, and removes this one. */
  @Override
  public void close() throws IOException {
    for (String pid : Files.readAllLines(folder.resolve(PROCESSES))) {
      Files.writeString(own.resolve(PROCESSES), pid);
    }
    Files.delete(folder);
  }
}
