package feedshift.cli.local;

import feedshift.cli.cluster.LocalFolder;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.node.JavaOptions;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Starts, finds and stops a local cluster's processes. They are recognized by their command line
 * and never by a recorded pid, which may since belong to a stranger. A zombie has no command line.
 */
final class LocalProcesses {
  private static final String MAIN_CLASS = "feedshift.cli.Main";
  static final String RELAY = "relay";

  /** A process group of its own and no SIGHUP, so that it outlives the command and its terminal. */
  private static final String DETACH =
      "umask 077; set -m; trap '' HUP; \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

  private final LocalFolder folder;
  private final Pattern commandLine;

  LocalProcesses(LocalFolder folder) {
    this.folder = folder;
    String config = " --config " + Pattern.quote(folder.clusterFile().toString());
    commandLine =
        Pattern.compile(
            " (?:"
                + Pattern.quote(MAIN_CLASS)
                + "|-jar .*feedshift\\.jar) (?:relay"
                + config
                + "|node"
                + config
                + " --name (\\S+))$");
  }

  /** The live processes, frozen ones included, by node name or {@link #RELAY}. */
  Map<String, ProcessHandle> running() {
    Map<String, ProcessHandle> running = new TreeMap<>();
    ProcessHandle.allProcesses()
        .forEach(process -> nameOf(process).ifPresent(name -> running.put(name, process)));
    return running;
  }

  boolean isRunning(ProcessHandle process) {
    return nameOf(process).isPresent();
  }

  ProcessHandle startNode(ClusterConfig config, Node node) throws IOException {
    return start(
        node.name(),
        JavaOptions.of(config, node),
        List.of("node", "--config", folder.clusterFile().toString(), "--name", node.name()));
  }

  /** The relay holds whatever is in flight between the data centers, so it grows with the nodes. */
  ProcessHandle startRelay(ClusterConfig config) throws IOException {
    Node node = config.nodes().getFirst();
    return start(
        RELAY,
        JavaOptions.of(Math.clamp(node.heapMb(), 256, 1024), 0, node.cores(), List.of()),
        List.of("relay", "--config", folder.clusterFile().toString()));
  }

  /** Asks the processes to stop, kills those that do not, and returns once all are gone. */
  void stop(Collection<ProcessHandle> processes, Duration grace) throws IOException {
    List<ProcessHandle> live = processes.stream().filter(this::isRunning).toList();
    if (live.isEmpty()) {
      return;
    }
    live.forEach(ProcessHandle::destroy);
    // A frozen process acts on SIGTERM only once it runs again.
    bash(
        "kill -CONT \"$@\"",
        "kill",
        live.stream().map(process -> String.valueOf(process.pid())).toList());
    BooleanSupplier allGone = () -> live.stream().noneMatch(this::isRunning);
    if (!Deadline.after(grace).await(allGone)) {
      live.stream().filter(this::isRunning).forEach(ProcessHandle::destroyForcibly);
      if (!Deadline.after(Duration.ofSeconds(30)).await(allGone)) {
        throw Failure.failed(
            "these processes survive SIGKILL: " + live.stream().filter(this::isRunning).toList());
      }
    }
  }

  private Optional<String> nameOf(ProcessHandle process) {
    return process
        .info()
        .commandLine()
        .map(commandLine::matcher)
        .filter(Matcher::find)
        .map(match -> Objects.requireNonNullElse(match.group(1), RELAY));
  }

  private ProcessHandle start(String name, List<String> javaOptions, List<String> arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED"));
    command.addAll(javaOptions);
    Pattern.compile("\\S+")
        .matcher(Objects.requireNonNullElse(System.getenv("FEEDSHIFT_JAVA_OPTS"), ""))
        .results()
        .forEach(option -> command.add(option.group()));
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    Files.createDirectories(folder.logs());
    Optional<ProcessHandle> process =
        ProcessHandle.of(Long.parseLong(bash(DETACH, folder.log(name).toString(), command)));
    if (process.isPresent()
        && Deadline.after(Duration.ofSeconds(10))
            .await(() -> isRunning(process.get()) || !process.get().isAlive())) {
      return process.get();
    }
    process.ifPresent(ProcessHandle::destroyForcibly);
    throw folder.exited(name);
  }

  private static String bash(String script, String argumentZero, List<String> arguments)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", script, argumentZero)
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.command().addAll(arguments);
    // Kept off the command line, of which the system shows only the first page.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    try (InputStream out = builder.start().getInputStream()) {
      return new String(out.readAllBytes(), StandardCharsets.US_ASCII).strip();
    }
  }
}
