package feedshift.harness.history;

import java.util.List;
import java.util.SplittableRandom;

/**
 * A seeded reader of the stream, whose calls never overlap. Now and then it changes data center, or
 * begins a new chain from the start with other types.
 */
public final class StreamReader {
  private static final List<String> TYPES = List.of("", "", "like", "review,edit,delete");
  private static final int[] LIMITS = {1, 7, 100, 10_000};

  private final SplittableRandom random;
  private long chain;
  private String types = "";
  private String position = StreamCheck.START;
  private int dc;
  private boolean hasCrossed;

  public StreamReader(long seed) {
    random = new SplittableRandom(seed);
  }

  public Call next() {
    if (random.nextInt(40) == 0) {
      beginChain();
    } else if (random.nextInt(12) == 0) {
      dc = 1 - dc;
      hasCrossed = true;
    }
    String path =
        "%s?types=%s&limit=%d&wait=%d&after=%s"
            .formatted(
                Call.STREAM_PATH,
                types,
                LIMITS[random.nextInt(LIMITS.length)],
                random.nextInt(2),
                position);
    return Call.get(dc, path).inChain(new Call.Chain(chain, 0, hasCrossed));
  }

  public void answered(Exchange exchange) {
    if (exchange.reply().status() == 200) {
      position = exchange.reply().json().path("position").asString();
    } else if (!exchange.reply().isUnknown()) {
      beginChain();
    }
  }

  private void beginChain() {
    chain++;
    types = TYPES.get(random.nextInt(TYPES.size()));
    position = StreamCheck.START;
    hasCrossed = false;
  }
}
