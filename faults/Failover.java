import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Adds check-ins to a batcher at a steady rate. Each further line gets the
 * saved, the failed and the worst wait since the last.
 */
public class Failover {
  public static void main(String[] args) throws Exception {
    Batcher batcher =
        Feedshift
            .builder(
                Arrays.stream(args[0].split(",")).map(URI::create).toList(),
                System.getenv("FEEDSHIFT_TOKEN"))
            .fallbacks(
                Arrays.stream(args[1].split(",")).map(URI::create).toList())
            .build()
            .batcher();
    Scanner in = new Scanner(System.in);
    long rate = Long.parseLong(in.nextLine()), began = System.nanoTime();
    AtomicLong saved = new AtomicLong(), failed = new AtomicLong(),
               worst = new AtomicLong();
    Thread.ofPlatform().daemon().start(() -> {
      try {
        for (long i = 0;; i++) {
          long due = began + i * 1_000_000_000L / rate;
          java.util.concurrent.locks.LockSupport.parkNanos(due -
                                                           System.nanoTime());
          batcher
              .add(Event.of(10 + i % 5000, i, Instant.now())
                       .checkin(i % 300, null))
              .whenComplete((token, e) -> {
                (e == null ? saved : failed).incrementAndGet();
                worst.accumulateAndGet((System.nanoTime() - due) / 1_000_000,
                                       Math::max);
              });
        }
      } catch (InterruptedException e) {
      }
    });
    System.out.println("started");
    while (in.hasNextLine()) {
      in.nextLine();
      System.out.println(saved.getAndSet(0) + " " + failed.getAndSet(0) + " " +
                         worst.getAndSet(0));
    }
  }
}
