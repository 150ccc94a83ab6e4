package feedshift.client;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.ScriptedGateway.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

/** The client in an app that keeps the JDK's common pool busy. */
@Isolated
@Timeout(60)
class CommonPoolTest {
  private static final Event EVENT = Event.of(1, 2, Instant.EPOCH).follow(3);
  private static final int THREADS = ForkJoinPool.getCommonPoolParallelism();

  /** The pool may have gained this many threads in the place of some that waited. */
  private static final int SPARES = 256;

  private final Semaphore end = new Semaphore(0);

  @AfterEach
  void freeThePool() {
    end.release(THREADS + SPARES);
  }

  /** Gives the pool tasks that last as long as the test, and waits until enough of them run. */
  private void occupy(int tasks) throws InterruptedException {
    CountDownLatch running = new CountDownLatch(Math.min(tasks, THREADS));
    for (int i = 0; i < tasks; i++) {
      ForkJoinPool.commonPool()
          .execute(() -> {
            running.countDown();
            end.acquireUninterruptibly();
          });
    }
    running.await();
  }

  @Test
  void answersAndTimeoutsNeedNoThreadOfThePool() throws Exception {
    try (var gateway = new ScriptedGateway(ScriptedGateway.STALL, 200, 404)) {
      Session session =
          Feedshift.builder(List.of(gateway.url()), "token")
              .attemptTimeout(Duration.ofSeconds(3))
              .retryFor(Duration.ofSeconds(15))
              .build()
              .session();
      occupy(THREADS + SPARES);
      session.save(EVENT);
      assertThat(session.post(new PostId(1, 2))).isEmpty();
    }
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // a wait for a future could run its task here
  void aWaitingWriteLetsNoOtherTaskIntoItsSession() throws Exception {
    try (var gateway = new ScriptedGateway()) {
      Session session = Feedshift.builder(List.of(gateway.url()), "token").build().resume("first");
      CountDownLatch saved = new CountDownLatch(2);
      Runnable save =
          () -> {
            session.save(EVENT);
            saved.countDown();
          };
      occupy(THREADS - 1);
      CompletableFuture.runAsync(() -> {
        CompletableFuture.runAsync(save);
        save.run();
      });
      saved.await();
      assertThat(gateway.seen).map(Seen::session).containsExactly("first", "after-1");
    }
  }
}
