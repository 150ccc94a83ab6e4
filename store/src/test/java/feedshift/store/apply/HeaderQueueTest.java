package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HeaderQueueTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Integer> sorted = new ArrayList<>();
  private final AtomicInteger closes = new AtomicInteger();
  private Consumer<byte[]> sorter = list -> sorted.add(list.length);
  private final HeaderQueue queue =
      new HeaderQueue(list -> sorter.accept(list), closes::incrementAndGet, tasks::add, 100);

  @Test
  void aCallerSortsOnlyOnceTheQueueIsFullAndTheOrderStays() {
    queue.add(new byte[30]);
    queue.add(new byte[40]);
    assertThat(sorted).isEmpty();
    assertThat(tasks).hasSize(1);

    queue.add(new byte[50]);
    assertThat(sorted).containsExactly(30, 40, 50);

    queue.add(new byte[5]);
    tasks.getFirst().run();
    assertThat(sorted).containsExactly(30, 40, 50, 5);
  }

  @Test
  void aFailureOnItsThreadReachesTheNextCallers() {
    RuntimeException full = new IllegalStateException("the disk is full");
    sorter =
        _ -> {
          throw full;
        };
    queue.add(new byte[30]);
    tasks.getFirst().run();
    assertThatThrownBy(() -> queue.add(new byte[1])).isSameAs(full);
    assertThatThrownBy(queue::flush).isSameAs(full);
  }

  @Test
  void aCloseDuringASortIsLeftToTheSortingThread() {
    sorter =
        list -> {
          sorted.add(list.length);
          CompletableFuture.runAsync(queue::close).join();
          assertThat(closes).hasValue(0);
        };
    queue.add(new byte[30]);
    queue.add(new byte[40]);
    tasks.getFirst().run();
    assertThat(sorted).containsExactly(30);
    assertThat(closes).hasValue(1);
  }
}
