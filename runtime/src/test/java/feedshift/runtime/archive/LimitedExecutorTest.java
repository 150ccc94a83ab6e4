package feedshift.runtime.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class LimitedExecutorTest {
  @Test
  void furtherTasksWaitWithoutAThreadAndRunInOrder() {
    Queue<Runnable> onThreads = new ArrayDeque<>();
    Executor limited = new LimitedExecutor(onThreads::add, 2);
    List<Integer> done = new ArrayList<>();
    List.of(1, 2, 3, 4, 5).forEach(task -> limited.execute(() -> done.add(task)));

    while (!onThreads.isEmpty()) {
      assertThat(onThreads).hasSize(Math.min(2, 5 - done.size()));
      onThreads.remove().run();
    }

    assertThat(done).containsExactly(1, 2, 3, 4, 5);
  }
}
