import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** Arguments: URL TOKEN PID SIGNAL SECONDS. Its last line is JSON. */
class Close {
  public static void main(String[] args) throws Exception {
    Batcher batcher = Feedshift.builder(List.of(URI.create(args[0])), args[1])
                          .attemptTimeout(Duration.ofMillis(500))
                          .retryFor(Duration.ofSeconds(3))
                          .build()
                          .batcher();
    batcher.add(Event.of(1, 1, Instant.now()).checkin(7, null)).join();
    new ProcessBuilder("sh", "-c", "kill -" + args[3] + " " + args[2])
        .start()
        .waitFor();
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int actor = 0; actor < 18_000; actor++) {
      if (actor == 9000) {
        // The app goes on adding after the first ones have failed.
        outcomes.get(8999).exceptionally(e -> "").join();
      }
      outcomes.add(batcher.add(
          Event.of(actor, 2, Instant.now()).review(7, 5, "Good. ".repeat(30))));
    }
    long start = System.nanoTime();
    Thread closing = new Thread(batcher::close);
    closing.setDaemon(true);
    closing.start();
    closing.join(1000 * Long.parseLong(args[4]));
    System.out.printf("{\"open\": %d, \"ms\": %d}%n",
                      outcomes.stream().filter(each -> !each.isDone()).count(),
                      (System.nanoTime() - start) / 1_000_000);
  }
}
