import feedshift.client.*;
import java.net.URI;
import java.time.*;
import java.util.*;

/**
 * For "ahead N DAYS", adds N likes dated that far ahead to a batcher, and
 * times another user's check-in behind them.
 */
public class InvalidEvents {
  public static void main(String[] args) throws Exception {
    Feedshift fs =
        Feedshift
            .builder(
                Arrays.stream(args[0].split(",")).map(URI::create).toList(),
                System.getenv("FEEDSHIFT_TOKEN"))
            .build();
    String[] words = new Scanner(System.in).nextLine().split(" ");
    Duration ahead = Duration.ofDays(Long.parseLong(words[2]));
    try (Batcher batcher = fs.batcher()) {
      long start = System.nanoTime();
      for (int i = 0; i < Integer.parseInt(words[1]); i++)
        batcher.add(
            Event.of(79, i, Instant.now().plus(ahead)).like(new PostId(1, 1)));
      String outcome =
          batcher.add(Event.of(77, 1, Instant.now()).checkin(1, "x"))
              .handle((token, e) -> e == null ? "saved" : "" + e)
              .get();
      System.out.println(outcome + " after " +
                         (System.nanoTime() - start) / 1000000 + " ms");
    }
  }
}
