package feedshift.peers.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs a release's 80 machines in its own simulation, which only a checkout has. */
final class GatewayMessages {
  private static final String SIMULATION = "simulation/src/test/java";
  private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin");

  private GatewayMessages() {}

  /**
   * Takes the checkout whose {@code Eighty} sends the traffic, so that all releases get the same.
   */
  static void count(Release release, Path checkout, double fraction, Costs costs)
      throws IOException {
    Path folder = release.folder();
    if (!Files.isDirectory(folder.resolve(SIMULATION))) {
      NodeBench.say(folder + " is no checkout, so its gateway's messages are not counted");
      return;
    }
    Path log = release.scratch().resolve("simulation.log");
    Path classes = release.scratch().resolve("classes");
    Path assertions = release.scratch().resolve("assertions").toAbsolutePath();
    Release.run(
        log,
        "mvn",
        "-B",
        "-q",
        "-f",
        checkout.resolve("runtime/pom.xml"),
        "org.apache.maven.plugins:maven-dependency-plugin:3.9.0:build-classpath",
        "-DincludeArtifactIds=assertj-core",
        "-Dmdep.outputFile=" + assertions);
    String path =
        classes + ":" + folder.resolve(".build/feedshift.jar") + ":" + Files.readString(assertions);
    Path traffic = checkout.resolve(SIMULATION).resolve("feedshift/simulation");
    Release.run(
        log,
        JAVA.resolve("javac"),
        "-d",
        classes,
        "-cp",
        path,
        "-sourcepath",
        folder.resolve(SIMULATION) + ":" + folder.resolve("simhost/src/main/java"),
        traffic.resolve("Eighty.java"),
        traffic.resolve("FullLoad.java"));
    List<String> lines =
        Release.run(
            log,
            JAVA.resolve("java"),
            "-XX:+UseParallelGC",
            "-Xmx6g",
            "-cp",
            path,
            "feedshift.simulation.Eighty",
            Release.clusterFile(release.scratch()),
            fraction);
    lines.stream()
        .filter(line -> line.contains(" gateway "))
        .forEach(line -> NodeBench.say(release.name() + ": " + line.strip()));
    String[] counts = lines.getLast().split(" ", 2);
    costs.put("gateway_list_messages_per_s", Double.parseDouble(counts[0]));
    costs.put("gateway_row_messages_per_s", Double.parseDouble(counts[1]));
  }
}
