import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * "KIND BYTES" adds events to a batcher as fast as it takes them. Each further
 * line gets the saved and the failed.
 */
public class Backfill {
  public static void main(String[] args) throws Exception {
    Feedshift feedshift =
        Feedshift
            .builder(
                Arrays.stream(args[0].split(",")).map(URI::create).toList(),
                System.getenv("FEEDSHIFT_TOKEN"))
            .build();
    Batcher batcher = feedshift.batcher();
    List<Event> list = new ArrayList<>();
    Scanner in = new Scanner(System.in);
    System.out.println(in.nextLine());
    String[] words = in.nextLine().split(" ");
    byte[] noise = new byte[Integer.parseInt(words[1]) / 2];
    new Random(1).nextBytes(noise);
    String text = HexFormat.of().formatHex(noise);
    AtomicLong saved = new AtomicLong(), failed = new AtomicLong();
    Thread.ofPlatform().daemon().start(() -> {
      try {
        for (long i = 0;; i++) {
          Event.Draft draft =
              Event.of(1000 + i % 2000, 1_000_000 + i, Instant.now());
          if (words[0].equals("save")) { // the same edits, without a batcher
            list.add(draft.edit(i % 2000, text));
            if (list.size() == 2000) {
              feedshift.session().save(list);
              saved.addAndGet(list.size());
              list.clear();
            }
            continue;
          }
          batcher
              .add(words[0].equals("edit") ? draft.edit(i % 2000, text)
                                           : draft.checkin(777, text))
              .whenComplete(
                  (token, e) -> (e == null ? saved : failed).incrementAndGet());
        }
      } catch (InterruptedException e) {
      }
    });
    System.out.println("started");
    while (in.hasNextLine()) {
      in.nextLine();
      System.out.println(saved.get() + " " + failed.get());
    }
  }
}
