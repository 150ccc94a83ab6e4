import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * Arguments: URLS TOKEN, and then "batch SIZE" or "frozen PID POST". Its last
 * line is JSON.
 */
class Calls {
  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift
            .builder(
                Arrays.stream(args[0].split(",")).map(URI::create).toList(),
                args[1])
            .build();
    if (args[2].equals("batch")) {
      batch(feedshift, Integer.parseInt(args[3]));
    } else {
      frozen(feedshift, args[3], Long.parseLong(args[4]));
    }
  }

  static void batch(Feedshift feedshift, int size) throws Exception {
    List<Event> events = new ArrayList<>();
    for (int actor = 1; actor <= 1000; actor++) {
      events.add(Event.of(actor, 2, Instant.now()).checkin(8, "fine"));
    }
    Event large = Event.of(0, 2, Instant.now()).checkin(8, "x".repeat(size));
    List<CompletableFuture<String>> valid = new ArrayList<>();
    long start = System.nanoTime();
    try (Batcher batcher = feedshift.batcher()) {
      for (Event event : events) {
        valid.add(batcher.add(event));
        if (valid.size() == 100) {
          batcher.add(large);
        }
      }
    }
    List<String> failures =
        valid.stream()
            .map(each -> each.handle((token, e) -> e).join())
            .filter(Objects::nonNull)
            .map(Object::toString)
            .toList();
    System.out.printf(
        "{\"failed\": %d, \"why\": \"%s\", \"ms\": %d}%n", failures.size(),
        failures.isEmpty() ? "" : failures.get(0).replace('"', ' '),
        (System.nanoTime() - start) / 1_000_000);
  }

  static void frozen(Feedshift feedshift, String pid, long post)
      throws Exception {
    for (int i = 0; i < 1000; i++) {
      feedshift.session().post(new PostId(1, 1));
    }
    Thread.sleep(3000);
    new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor();
    long longest = 0;
    for (int i = 0; i < 10; i++) {
      long start = System.nanoTime();
      feedshift.session().post(new PostId(1, post));
      longest = Math.max(longest, (System.nanoTime() - start) / 1_000_000);
    }
    System.out.println(longest);
  }
}
