package feedshift.simulation;

import feedshift.core.config.Role;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A preferred leader runs only for moments, as in a container that is short of CPU. After a few
 * seconds no call may fail, be slow or be stale.
 */
class PausingLeaderTest {
  private static final long HEAP = 256 << 10;
  private static final int SPELL_MILLIS = 30_000;

  @ParameterizedTest
  @CsvSource({"CONTROL, 700, 20", "CONTROL, 600, 40", "LOG, 700, 20"})
  void itCostsNoMoreThanItsDeath(Role role, int paused, int running) {
    Scenario.play(
        1,
        HEAP,
        s -> {
          int node = s.east(role)[0];
          s.runMillis(3000);
          s.clients.excuseFor(Duration.ofSeconds(5));
          for (int passed = 0; passed < SPELL_MILLIS; passed += paused + running) {
            s.world.pause(node);
            s.runMillis(paused);
            s.world.resume(node);
            s.runMillis(running);
          }
        });
  }
}
