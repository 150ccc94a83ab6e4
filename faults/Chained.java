import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A thread adds 60,000 likes. Once each thousandth is saved, a callback adds
 * one more event.
 */
public class Chained {
  public static void main(String[] args) throws Exception {
    Batcher batcher = Feedshift
                          .builder(List.of(URI.create(args[0].split(",")[0])),
                                   System.getenv("FEEDSHIFT_TOKEN"))
                          .build()
                          .batcher();
    Executor where = new Scanner(System.in).nextLine().equals("plain")
                         ? Runnable::run
                         : Executors.newSingleThreadExecutor();
    AtomicInteger saved = new AtomicInteger();
    Instant now = Instant.now();
    Thread producer = new Thread(() -> {
      for (int i = 0; i < 60_000; i++) {
        Event next = Event.of(6, i, now).like(new PostId(1, 2));
        CompletableFuture<String> outcome =
            add(batcher, Event.of(5, i, now).like(new PostId(1, 1)));
        outcome.thenRun(saved::incrementAndGet);
        if (i % 1000 == 0) {
          outcome.thenRunAsync(() -> add(batcher, next), where);
        }
      }
    });
    producer.start();
    for (int before = -1, still = 0; saved.get() < 60_000 && still < 30;
         Thread.sleep(1000)) {
      still = saved.get() == before ? still + 1 : 0;
      before = saved.get();
    }
    boolean waitsInAdd =
        Thread.getAllStackTraces().entrySet().stream().anyMatch(
            thread
            -> thread.getKey().getName().equals("feedshift-batcher") &&
                   Arrays.toString(thread.getValue()).contains("Batcher.add"));
    System.out.println(saved.get() + " " + waitsInAdd);
  }

  static CompletableFuture<String> add(Batcher batcher, Event event) {
    try {
      return batcher.add(event);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
