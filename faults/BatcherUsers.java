import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * An app server with one Batcher. It keeps each user's latest token. Lines:
 * "save FROM TO ID", "trickle FROM TO" and "read FROM TO".
 */
public class BatcherUsers {
  static List<URI> list(String urls) {
    return Stream.of(urls.split(",")).map(URI::create).toList();
  }

  static String saveOne(Batcher batcher, long user) {
    while (true) {
      try {
        Thread.sleep(20);
        return batcher
            .add(Event.of(user, 1, Instant.ofEpochMilli(1767225600001L))
                     .checkin(7, null))
            .get();
      } catch (ExecutionException | InterruptedException e) {
        // the cluster is still down
      }
    }
  }

  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift.builder(list(args[0]), System.getenv("FEEDSHIFT_TOKEN"))
            .fallbacks(list(args[1]))
            .retryFor(Duration.ofMillis(Long.getLong("retryFor", 8000)))
            .build();
    Batcher batcher = feedshift.batcher();
    Map<Long, String> tokens = new ConcurrentHashMap<>();
    CompletableFuture<Void> trickle = CompletableFuture.completedFuture(null);
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String[] words = in.nextLine().split(" ");
      long from = Long.parseLong(words[1]), to = Long.parseLong(words[2]);
      if (words[0].equals(
              "trickle")) { // one new user every 20 ms, in the background
        trickle = CompletableFuture.runAsync(() -> {
          for (long user = from; user <= to; user++) {
            tokens.put(user, saveOne(batcher, user));
          }
        });
        System.out.println("begun");
        continue;
      }
      trickle.join();
      if (words[0].equals("save")) {
        long id = Long.parseLong(words[3]);
        Map<Long, CompletableFuture<String>> saved = new HashMap<>();
        for (long user = from; user <= to; user++) {
          saved.put(
              user,
              batcher.add(
                  Event.of(user, id, Instant.ofEpochMilli(1767225600000L + id))
                      .checkin(7, null)));
        }
        saved.forEach((user, token) -> tokens.put(user, token.join()));
        System.out.println("saved");
        continue;
      }
      List<String> results = new ArrayList<>();
      for (long user = from; user <= to; user++) {
        Session session = feedshift.resume(tokens.get(user));
        try {
          results.add(session.homeFeed(user).stream().count() + "-posts");
        } catch (RefusedException e) {
          results.add("refused-" + e.status());
        } catch (UnavailableException e) {
          results.add("unavailable");
        }
        tokens.put(user, session.token());
      }
      System.out.println(String.join(" ", results));
    }
  }
}
