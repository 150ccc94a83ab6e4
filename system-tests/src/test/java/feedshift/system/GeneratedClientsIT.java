package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that openapi-generator makes from a gateway's document, with its default settings. */
@UsesSharedCluster
class GeneratedClientsIT {
  private static final Path MODULE = Shell.ROOT.resolve("system-tests");
  private static final Path APPS = MODULE.resolve("src/test/apps");

  private final Cluster cluster;
  private final long user = Events.newId();
  @TempDir Path client;

  GeneratedClientsIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void aJavaClientBuildsWithItsOwnPomAndWorks() throws IOException {
    generate("java");
    Path libraries = client.resolve("libraries");
    Shell.run(
            "mvn",
            "-B",
            "-q",
            "-f",
            client,
            "compile",
            "dependency:build-classpath",
            "-Dmdep.outputFile=" + libraries)
        .succeeded();
    String classes =
        client.resolve("target/classes") + File.pathSeparator + Files.readString(libraries);
    assertWorks(Shell.JAVA.toString(), "-cp", classes, APPS.resolve("App.java").toString());
  }

  @Test
  void aTypeScriptClientCompilesStrictlyAndWorks() throws IOException {
    File compiler = Shell.onPath("tsc");
    generate("typescript-fetch");
    Path app = Files.copy(APPS.resolve("app.ts"), client.resolve("app.ts"));
    Shell.run(compiler, "--strict", "--target", "es2020", "--module", "commonjs", app).succeeded();
    assertWorks("node", client.resolve("app.js").toString());
  }

  private void generate(String language) throws IOException {
    Path document =
        Files.writeString(client.resolve("api.json"), cluster.east().get("/openapi.json").body());
    Shell.run(
            Shell.JAVA,
            "-XX:TieredStopAtLevel=1",
            "-jar",
            MODULE.resolve("target/dependency/openapi-generator-cli.jar"),
            "generate",
            "-g",
            language,
            "-i",
            document,
            "-o",
            client)
        .succeeded();
  }

  private void assertWorks(String... command) {
    ProcessBuilder app = new ProcessBuilder(command);
    app.environment().put("GATEWAY", cluster.east().url().toString());
    app.environment().put("TOKEN", cluster.adminToken());
    app.environment().put("AUTHOR", Long.toString(user));
    assertThat(Shell.run(app).succeeded().out().lines())
        .containsExactly(
            "saved 2", user + ": Best dosa, 1 like", "reviews 1", "shards " + Cluster.SHARDS);
  }
}
