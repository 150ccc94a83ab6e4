import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.stream.*;

/**
 * For each line N: 20 sessions each save a post, ask for N users' counters,
 * and read the post.
 */
public class LongUrl {
  static Feedshift client(String urls) {
    List<URI> list = Stream.of(urls.split(",")).map(URI::create).toList();
    return Feedshift.builder(list, System.getenv("FEEDSHIFT_TOKEN")).build();
  }

  public static void main(String[] args) {
    Feedshift east = client(args[0]), west = client(args[1]);
    long user = 1000;
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      int count = Integer.parseInt(in.nextLine());
      List<Long> many = LongStream.range(0, count)
                            .map(i -> 1_000_000_000_000_000_000L + i)
                            .boxed()
                            .toList();
      int missedAbroad = 0, missedHere = 0, status = 200;
      for (int round = 0; round < 20; round++) {
        Session session = east.session();
        session.save(Event.of(++user, 1, Instant.now()).checkin(7, null));
        try {
          session.counters(many, List.of(), List.of());
        } catch (RefusedException e) {
          status = e.status();
        } catch (IllegalArgumentException e) {
          status = 0;
        }
        if (round % 2 == 0) {
          missedHere += session.post(new PostId(user, 1)).isEmpty() ? 1 : 0;
        } else {
          missedAbroad += west.resume(session.token())
                                  .viewer(user)
                                  .post(new PostId(user, 1))
                                  .isEmpty()
                              ? 1
                              : 0;
        }
      }
      System.out.println(status + " " + missedHere + " " + missedAbroad);
    }
  }
}
