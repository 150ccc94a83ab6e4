import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;
import java.util.stream.*;

/**
 * An app server in the east, with the west as its fallback and a Session for
 * each user.
 */
public class Shunned {
  static List<URI> list(String urls) {
    return Stream.of(urls.split(",")).map(URI::create).toList();
  }

  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift.builder(list(args[0]), System.getenv("FEEDSHIFT_TOKEN"))
            .fallbacks(list(args[1]))
            .retryFor(Duration.ofSeconds(8))
            .build();
    Map<Long, Session> sessions = new HashMap<>();
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String[] words = in.nextLine().split(" ");
      long user = Long.parseLong(words[1]);
      Session session =
          sessions.computeIfAbsent(user, u -> feedshift.session().viewer(u));
      try {
        switch (words[0]) {
          case "post" -> session.save(Event.of(user, Long.parseLong(words[2]), Instant.now()).checkin(7, null));
          case "cookie" -> session = feedshift.resume(words[2]).viewer(user);
          case "no-cookie" -> session = feedshift.session().viewer(user);
          default -> {}
        }
        System.out.println(words[0].equals("post") ? "saved" : "posts " + session.posts(user).stream().count());
          }
          catch (FeedshiftException e) {
            System.out.println(e);
          }
      }
    }
  }
