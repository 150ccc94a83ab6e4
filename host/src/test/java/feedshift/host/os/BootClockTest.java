package feedshift.host.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BootClockTest {
  /** Prints how far the nodes' clock is ahead of the one that a suspend stops. */
  static final class Lead {
    static void main() {
      System.out.println(-System.nanoTime() + ProcessClock.SHARED.nanoTime());
    }
  }

  @Test
  void theNodesClockIncludesTimeAsleep() throws Exception {
    assumeTrue(afterADayAsleep("true").waitFor() == 0, "a time namespace needs root");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        afterADayAsleep(java, "-cp", System.getProperty("java.class.path"), Lead.class.getName());
    Duration lead = Duration.ofNanos(Long.parseLong(process.inputReader().readLine()));
    assertThat(lead.toHours()).isEqualTo(24);
  }

  private static Process afterADayAsleep(String... command) throws IOException {
    Stream<String> asleep = Stream.of("env", "unshare", "--fork", "--time", "--boottime", "86400");
    return new ProcessBuilder(Stream.concat(asleep, Stream.of(command)).toList()).start();
  }
}
