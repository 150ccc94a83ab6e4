import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;

/** Arguments: NEAR FAR TOKEN, and "control" or "". Its last line is JSON. */
class Worker {
  static List<URI> urls(String text) {
    return Arrays.stream(text.split(",")).map(URI::create).toList();
  }

  public static void main(String[] args) throws Exception {
    Feedshift feedshift = Feedshift.builder(urls(args[0]), args[2])
                              .fallbacks(urls(args[1]))
                              .build();
    if (!args[3].isEmpty()) {
      new Timer(true).schedule(new TimerTask() {
        public void run() {
          new Thread(() -> feedshift.session().rating(7)).start();
        }
      }, 0, 250);
    }
    Batcher batcher = feedshift.batcher();
    List<Double> seconds = new ArrayList<>();
    for (int id = 0; id < 3; id++) {
      long began = System.currentTimeMillis();
      batcher.add(Event.of(6, id, Instant.now()).checkin(7, null)).join();
      seconds.add((System.currentTimeMillis() - began) / 1000.0);
      Thread.sleep(100);
    }
    System.out.println(seconds);
    System.exit(0);
  }
}
