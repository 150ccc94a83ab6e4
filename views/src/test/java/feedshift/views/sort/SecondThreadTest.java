package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** These use real threads. */
class SecondThreadTest {
  @Test
  void eachTaskRunsOnceAndInOrderWhoeverTakesIt() {
    List<Integer> ran = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(3)) {
      SecondThread second = new SecondThread(pool, Pacer.NONE);
      IntStream.range(0, 5000).forEach(task -> second.start(() -> ran.add(task)));
      second.join();

      assertThat(ran).isEqualTo(IntStream.range(0, 5000).boxed().toList());
    }
  }

  @Test
  void aCleanUpWaitsForTheRunningTaskAndItsCallerDoesNot() {
    CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();
    CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
    CompletableFuture<Boolean> isCleanedUp = new CompletableFuture<>();
    try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
      SecondThread second = new SecondThread(pool, Pacer.NONE);
      second.start(() -> {
        hasBegun.complete(true);
        mayEnd.join();
      });
      hasBegun.join();

      second.abandon(() -> isCleanedUp.complete(mayEnd.isDone()));
      mayEnd.complete(true);
    }
    assertThat(isCleanedUp).isCompletedWithValue(true);
  }
}
