package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The TypeScript client as an app gets it: packed from the release archive, and installed. */
@UsesSharedCluster
class TypeScriptClientIT {
  private final Cluster cluster;
  @TempDir Path release;
  @TempDir Path app;

  TypeScriptClientIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void theManualsProgramAndAnAppCompileStrictlyAndWork() throws IOException {
    File compiler = Shell.onPath("tsc");
    Path launcher = Shell.unpackArchive(release);
    String version = Shell.run(launcher, "--version").succeeded().out().strip().split(" ", 2)[1];
    run("npm", "pack", launcher.getParent().resolveSibling("typescript").toString());
    run("npm", "install", "--offline", "--prefix", ".", "feedshift-client-" + version + ".tgz");
    String manual = Files.readString(Shell.ROOT.resolve("docs/typescript.md"));
    Files.writeString(app.resolve("manual.mts"), manual.split("```ts\n", 2)[1].split("```", 2)[0]);
    Files.writeString(
        app.resolve("node.d.ts"), "declare const process: {env: Record<string, string|undefined>}");
    Files.copy(Shell.ROOT.resolve("system-tests/src/test/apps/packed.mts"), app.resolve("app.mts"));
    run(
        compiler.getPath(),
        "--strict",
        "--module",
        "nodenext",
        "node.d.ts",
        "manual.mts",
        "app.mts");

    assertThat(run("node", "manual.mjs")).containsExactly("Best ramen in town: 1 like");
    assertThat(run("node", "app.mjs"))
        .containsExactly(
            "refused: rating,id",
            "120 entries, 120 reviews, 480 stars",
            "{\"saved\":5,\"duplicates\":1,\"conflicts\":[]}",
            "new: 203,202,201",
            "null none,9 true",
            "no view: 501");

    Files.copy(
        Shell.ROOT.resolve("system-tests/src/test/apps/views.mts"), app.resolve("views.mts"));
    run(compiler.getPath(), "--strict", "--module", "nodenext", "node.d.ts", "views.mts");
    try (DevServer dev = new DevServer(launcher, release)) {
      String url = "FEEDSHIFT_URL=" + dev.east().url();
      assertThat(run("env", url, "FEEDSHIFT_TOKEN=" + dev.adminToken(), "node", "views.mjs"))
          .containsExactly(
              "1 true",
              "2",
              "2",
              "1",
              "1 follower",
              "streamed a checkin",
              "watched 0",
              "watched 1",
              "restricted 3",
              "restricted 1",
              "Agreed: 1 reply",
              "5 null",
              "closed null");
    }
  }

  private List<String> run(String... command) throws IOException {
    // A port that is bound and not listening refuses connections, as a stopped gateway does.
    try (Socket stopped = new Socket()) {
      stopped.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      ProcessBuilder program = new ProcessBuilder(command).directory(app.toFile());
      program.environment().put("FEEDSHIFT_URL", cluster.east().url().toString());
      program.environment().put("FEEDSHIFT_TOKEN", cluster.appToken());
      program.environment().put("WEST", cluster.west().url().toString());
      program.environment().put("STOPPED", "http://127.0.0.1:" + stopped.getLocalPort());
      program.environment().put("AUTHOR", Long.toString(Events.newId()));
      return Shell.run(program).succeeded().out().lines().toList();
    }
  }
}
