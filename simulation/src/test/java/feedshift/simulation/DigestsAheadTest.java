package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** List nodes read their copies during a slow build, and their digests still match under writes. */
class DigestsAheadTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theDigestsThatWereBegunAheadPass(long seed) {
    Scenario.play(
        seed,
        seed % 2 == 0 ? 64 << 10 : 64 << 20,
        s -> {
          s.app.save(EAST, App.each(0, 400, id -> s.app.review(CROWD + id, id, "x".repeat(4000))));
          s.clients.setRate(150);
          s.runMillis(3000);
          s.world.setThreadDelays(Duration.ofMillis(1), Duration.ofMillis(300));
          s.operator.command(EAST, "start");
          s.operator.awaitAll(EAST, "moved");
          s.world.setThreadDelays(Duration.ofMillis(1), Duration.ofMillis(40));
          s.clients.setRate(20);
          List<String> lines = s.cluster.diary.text().lines().toList();
          long read = lines.stream().filter(line -> line.contains("MiB ahead")).count();
          long givenUp = lines.stream().filter(line -> line.contains("begun ahead")).count();
          assertThat(read).isGreaterThan(givenUp);
        });
  }
}
