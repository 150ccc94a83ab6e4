package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Order(SharedCluster.LAST)
class NodeBenchIT {
  @TempDir Path data;

  @Test
  void aRowNodeAnswersAsTheModelDoesAndAListNodeIsCaughtOutByOtherAnswers() throws IOException {
    SharedCluster.makeRoom();
    JsonNode row = lastLine(bench("row").succeeded());
    assertThat(row.required("wrong").asLong()).isZero();
    assertThat(row.required("checked").asLong()).isGreaterThan(10_000);
    assertThat(row.required("row_build_s_per_million").asDouble()).isPositive();
    assertThat(row.required("row_live_cores").asDouble()).isPositive();

    // Two seconds of live traffic change some of a page's values, but not most of them.
    Files.copy(
        data.resolve("pages1000-at150s-seed7-fraction0.004"),
        data.resolve("pages2000-at152s-seed7-fraction0.004"),
        StandardCopyOption.REPLACE_EXISTING);
    Shell.Result stale = bench("list");
    stale.failed(1, "wrong: counters of");
    JsonNode list = lastLine(stale);
    assertThat(list.required("wrong").asLong())
        .isBetween(1L, list.required("checked").asLong() / 2);
  }

  /** The launcher would build the checkout again, in the middle of this build. */
  private Shell.Result bench(String role) {
    return Shell.run(
        Shell.JAVA,
        "--enable-native-access=ALL-UNNAMED",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        Shell.PACKAGED.resolve("lib/feedshift.jar"),
        Shell.ROOT.resolve("peers/src/main/java/feedshift/peers/node/NodeBench.java"),
        "--release=" + Shell.PACKAGED,
        "--only=" + role,
        "--data=" + data,
        "--fraction=0.004",
        "--seconds=2",
        "--pages=1000");
  }

  private static JsonNode lastLine(Shell.Result result) {
    return new JsonMapper().readTree(result.out().lines().toList().getLast());
  }
}
