import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.stream.*;

/**
 * An app server in the east that saves through a Batcher, and keeps one user's
 * latest token.
 */
public class BatcherHomes {
  static List<URI> list(String urls) {
    return Stream.of(urls.split(",")).map(URI::create).toList();
  }

  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift.builder(list(args[0]), System.getenv("FEEDSHIFT_TOKEN"))
            .fallbacks(list(args[1]))
            .retryFor(Duration.ofSeconds(8))
            .build();
    Batcher batcher = feedshift.batcher();
    String token = "";
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String[] words = in.nextLine().split(" ");
      if (words[0].equals("save")) {
        token = batcher
                    .add(Event.of(51, Long.parseLong(words[1]), Instant.now())
                             .checkin(7, null))
                    .get();
        System.out.println("saved");
        continue;
      }
      try {
        System.out.println(
            feedshift.resume(token).homeFeed(51).stream().count() + " posts");
      } catch (UnavailableException e) {
        System.out.println("unavailable");
      }
    }
  }
}
