import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.*;

/**
 * An app whose handlers use CompletableFuture. Arguments: URL, "page",
 * "stream" or "like", and "common" or "own" for its pool.
 */
class public_Async {
  static Feedshift feedshift;
  static Executor pool;

  public static void main(String[] args) {
    feedshift = Feedshift
                    .builder(List.of(URI.create(args[0])),
                             System.getenv("FEEDSHIFT_TOKEN"))
                    .build();
    pool = args[2].equals("own") ? Executors.newFixedThreadPool(3)
                                 : ForkJoinPool.commonPool();
    feedshift.session().save(
        Event.of(1, 1, Instant.parse("2026-01-01T00:00:00Z")).checkin(7, null));
    System.out.println(
        switch (args[1]) {
          case "page" -> page();
          case "stream" -> stream(args[2].equals("common"));
          default -> LongStream.range(100, 140).filter(user -> like(user) == 0).count();
        });
    System.exit(0);
  }

  /** One user's page needs six ratings. A second later, another user reads on a plain thread. Gives the calls that have no answer after 25 s. */
  static long page() {
    Session session = feedshift.session();
    List<Future<Rating>> calls = new ArrayList<>();
    LongStream.range(1, 7).forEach(place -> calls.add(CompletableFuture.supplyAsync(() -> session.rating(place), pool)));
    sleep(1000);
    FutureTask<Rating> other = new FutureTask<>(() -> feedshift.session().rating(7));
    new Thread(other).start();
    calls.add(other);
    for (int i = 0; i < 250 && !calls.stream().allMatch(Future::isDone); i++) {
      sleep(100);
    }
    return calls.stream().filter(call -> !hasAnswer(call)).count();
  }

  /** A stream adds 60,000 likes to a batcher. Gives how many are confirmed within 30 s. */
  static long stream(boolean isParallel) {
    Batcher batcher = feedshift.batcher();
    AtomicLong confirmed = new AtomicLong();
    LongStream users = isParallel ? LongStream.range(0, 60_000).parallel() :
            LongStream.range(0, 60_000);
            new Thread(() -> users.forEach(user -> {
              try {
                batcher
                    .add(
                        Event.of(user, 5, Instant.now()).like(new PostId(1, 1)))
                    .thenRun(confirmed::incrementAndGet);
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            })).start();
            for (int i = 0; i < 300 && confirmed.get() < 60_000; i++) {
              sleep(100);
            }
            return confirmed.get();
  }

  static boolean hasAnswer(Future<Rating> call) {
      try {
        return call.get(0, TimeUnit.SECONDS) != null;
      } catch (Exception e) {
        return false;
      }
  }

  /** A handler saves a check-in beside three short tasks, of which one saves a like. When all have ended, it reads the likes. */
  static long like(long user) {
      Session session = feedshift.session();
      PostId post = new PostId(user + 1000, 1);
      CompletableFuture
          .supplyAsync(
              ()
                  -> {
                var tasks = CompletableFuture.allOf(
                    CompletableFuture.runAsync(() -> sleep(100), pool),
                    CompletableFuture.runAsync(() -> sleep(100), pool),
                    CompletableFuture.runAsync(() -> {
                      sleep(100);
                      session.save(Event.of(user, 2, Instant.now()).like(post));
                    }, pool));
                session.save(Event.of(user, 1, Instant.now()).checkin(7, null));
                return tasks;
              },
              pool)
          .join()
          .join();
      return session.counters(List.of(), List.of(), List.of(post))
          .posts()
          .values()
          .iterator()
          .next()
          .likes();
  }

  static void sleep(long millis) {
      try {
        Thread.sleep(millis);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
  }
  }
