package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Order(SharedCluster.LAST)
class DemoIT {
  @TempDir Path temp;

  @Test
  void theUnpackedArchiveRunsTheDemoWithOnlyAJavaRuntime() throws IOException {
    assumeTrue(Runtime.getRuntime().availableProcessors() > 2, "two minutes on two cores");
    SharedCluster.makeRoom();
    Path jdk = Path.of(System.getProperty("java.home"));
    Path runtime = temp.resolve("runtime");
    Path bin = Files.createDirectories(runtime.resolve("bin"));
    Files.copy(jdk.resolve("release"), runtime.resolve("release"));
    Path java = Files.createSymbolicLink(bin.resolve("java"), jdk.resolve("bin/java"));
    Path mvn = Files.writeString(bin.resolve("mvn"), "#!/bin/sh\nexit 127\n");
    assertThat(mvn.toFile().setExecutable(true)).isTrue();

    ProcessBuilder demo =
        new ProcessBuilder(Shell.unpackArchive(temp).toString(), "demo").directory(temp.toFile());
    demo.environment().put("JAVA_HOME", runtime.toString());
    demo.environment().put("PATH", bin + ":" + System.getenv("PATH"));
    String printed = Shell.run(demo).succeeded().out();
    Files.delete(java);

    assertThat(printed)
        .containsPattern("Moved 1,[\\d,]{7} home-feed entries")
        .containsPattern("wrong answers +0\n");
  }
}
