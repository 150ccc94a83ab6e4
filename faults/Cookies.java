import feedshift.client.*;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.*;

/**
 * Each line is a percent-encoded tail, which damages a real token. Gives what
 * a write and a read with it do.
 */
public class Cookies {
  static String outcome(Runnable call) {
    try {
      call.run();
      return "ok";
    } catch (RefusedException e) {
      return "" + e.status();
    } catch (RuntimeException e) {
      return e.getClass().getSimpleName();
    }
  }

  public static void main(String[] args) {
    Feedshift east = Feedshift
                         .builder(List.of(URI.create(args[0].split(",")[0])),
                                  System.getenv("FEEDSHIFT_TOKEN"))
                         .build();
    Session first = east.session();
    first.rating(7);
    for (Scanner in = new Scanner(System.in); in.hasNextLine();) {
      String cookie = first.token() +
                      URLDecoder.decode(in.nextLine(), StandardCharsets.UTF_8);
      Event event =
          Event.of(5, System.nanoTime(), Instant.now()).checkin(7, null);
      System.out.println(outcome(() -> east.resume(cookie).save(event)) + " " +
                         outcome(() -> east.resume(cookie).rating(7)));
    }
  }
}
