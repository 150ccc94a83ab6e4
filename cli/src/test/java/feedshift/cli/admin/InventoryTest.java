package feedshift.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.Main;
import feedshift.cli.cluster.Target;
import feedshift.cli.sizing.Plans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InventoryTest {
  @TempDir Path dir;

  /** By the file alone, an added node has never had a seat. */
  @Test
  void noNodeIsCalledDrainedWhileNoLogNodeSaysWhereTheSeatsAre() throws IOException {
    String file = dir.resolve("cluster.json").toString();
    run("deploy", Files.write(dir.resolve("hosts"), Plans.hosts(8, 1)).toString(), "--out", file);
    run("nodes", "add", "l9", "east", "1", "log", "--config", file);
    run("nodes", "drain", "--role", "log", "l9", "--config", file);
    Target target = CommandLine.populateCommand(new Target(), "--config", file);

    try (Inventory inventory = new Inventory(target)) {
      assertThat(inventory.logNotes(target.read().nodes().getLast()))
          .containsExactly("log draining");
    }
  }

  private static void run(String... arguments) {
    assertThat(Main.commandLine().execute(arguments)).isZero();
  }
}
