import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * An app server with one Batcher, which keeps each user's latest token. Lines:
 * "post USER ID", "befriend A B", "feed USER" and "followsMe USER OTHER".
 */
public class clients_Friends {
  static List<URI> list(String urls) {
    return Stream.of(urls.split(",")).map(URI::create).toList();
  }

  static Event.Draft draft(long user, long id) {
    return Event.of(user, id, Instant.ofEpochMilli(1767225600000L + id));
  }

  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift.builder(list(args[0]), System.getenv("FEEDSHIFT_TOKEN"))
            .fallbacks(list(args[1]))
            .build();
    Batcher batcher = feedshift.batcher();
    Map<Long, String> tokens = new HashMap<>();
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String[] words = in.nextLine().split(" ");
      long user = Long.parseLong(words[1]),
           other = Long.parseLong(words[words.length - 1]);
      if (words[0].equals("post")) {
        tokens.put(user,
                   batcher.add(draft(user, other).checkin(7, null)).get());
        System.out.println("saved");
      } else if (words[0].equals("befriend")) {
        // Another user's request is in flight, so the two follows share the
        // next.
        Event there = draft(user, 100).follow(other),
              back = draft(other, 100).follow(user);
        var both = new ArrayList<CompletableFuture<String>>();
        batcher.add(draft(999, 1).checkin(7, null))
            .thenRun(() -> {
              try {
                both.add(batcher.add(there));
                both.add(batcher.add(back));
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            })
            .get();
        tokens.put(user, both.get(0).get());
        tokens.put(other, both.get(1).get());
        System.out.println("saved");
      } else {
        Session session = feedshift.resume(tokens.get(user));
        try {
          System.out.println(words[0].equals("feed")
                                 ? session.homeFeed(user).stream().count() +
                                       "-posts"
                                 : session.follows(other, user));
        } catch (RefusedException e) {
          System.out.println("refused-" + e.status());
          feedshift.noteLossHeard(user, tokens.get(user));
        }
        tokens.put(user, session.token());
      }
    }
  }
}
