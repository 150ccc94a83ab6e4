package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/tutorial.md, and compares what they print with what it shows. */
@UsesSharedCluster
class TutorialIT {
  private static final Pattern BLOCK = Pattern.compile("```(sh|text)\n(.*?)```", Pattern.DOTALL);
  private static final String MARK = "@@ next block @@\n";

  @TempDir Path temp;

  @Test
  void printsWhatItShows(Cluster cluster) throws IOException {
    StringBuilder script =
        new StringBuilder("set -euo pipefail\ntrap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n");
    Map<Integer, String> shown = new TreeMap<>();
    int commands = 0;
    for (Matcher block = BLOCK.matcher(Files.readString(Shell.ROOT.resolve("docs/tutorial.md")));
        block.find(); ) {
      if (block.group(1).equals("sh")) {
        script.append(block.group(2)).append("printf '").append(MARK).append("'\n");
        commands++;
      } else {
        shown.put(commands - 1, block.group(2));
      }
    }
    // Its "local up" finds the shared cluster running, and its ids are far from the other tests'.
    Files.createSymbolicLink(temp.resolve("bin"), Shell.PACKAGED.resolve("bin"));
    Files.createSymbolicLink(temp.resolve("run"), cluster.dir());
    try {
      ProcessBuilder bash =
          new ProcessBuilder("bash", "-c", script.toString()).directory(temp.toFile());
      String[] printed = Shell.run(bash).succeeded().out().split(MARK, -1);
      assertThat(shown)
          .isNotEmpty()
          .allSatisfy(
              (block, text) -> assertThat(printed[block]).isEqualToIgnoringWhitespace(text));
    } finally {
      Files.delete(temp.resolve("bin"));
      Files.delete(temp.resolve("run"));
      cluster.restore();
    }
  }
}
