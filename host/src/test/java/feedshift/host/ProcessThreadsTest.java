package feedshift.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ProcessThreadsTest {
  @Test
  void threadsYieldAndComeBackExceptBackgroundOnes() throws Exception {
    int usual = Linux.niceness();
    try (ExecutorService loop = Executors.newSingleThreadExecutor()) {
      int loopId = loop.submit(Linux::threadId).get();
      assumeTrue(
          Linux.demote(loopId, Linux.Policy.BATCH, usual + 1)
              && Linux.demote(loopId, Linux.Policy.BATCH, usual),
          "the process may raise a thread's priority");
      ProcessThreads threads = new ProcessThreads(threadId -> threadId != loopId);

      threads.setYielding(true);
      int yielding = loop.submit(Linux::niceness).get();
      int ofTheOthers = Linux.niceness();
      threads.setYielding(false);

      assertThat(yielding).isEqualTo(BackgroundPriority.NICENESS);
      assertThat(ofTheOthers).isEqualTo(usual);
      assertThat(loop.submit(Linux::niceness).get()).isEqualTo(usual);
    }
  }
}
