import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** An app server in the east with one Batcher, and the west as its fallback. */
public class BatcherTokens {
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
    long user = 1000;
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String[] words = in.nextLine().split(" ");
      if (words[0].equals("new-batcher")) {
        batcher.close();
        batcher = feedshift.batcher();
        System.out.println("done");
        continue;
      }
      // Each new user saves one post through the batcher, and reads it with the
      // future's token.
      List<String> results = new ArrayList<>();
      for (int i = 0; i < Integer.parseInt(words[1]); i++) {
        String token;
        try {
          token =
              batcher.add(Event.of(++user, 1, Instant.now()).checkin(7, null))
                  .get();
        } catch (ExecutionException e) {
          results.add("unsaved");
          continue;
        }
        try {
          boolean found = feedshift.resume(token)
                              .viewer(user)
                              .post(new PostId(user, 1))
                              .isPresent();
          results.add(found ? "ok" : "missing");
        } catch (RefusedException e) {
          results.add("refused-" + e.status());
        } catch (UnavailableException e) {
          results.add("unavailable");
        }
      }
      System.out.println(String.join(" ", results));
    }
  }
}
