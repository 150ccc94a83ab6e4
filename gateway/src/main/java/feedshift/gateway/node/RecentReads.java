package feedshift.gateway.node;

import feedshift.gateway.http.GatewayMetrics.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** A sample of the reads that a gateway has just served, for a new one to rehearse. Thread-safe. */
public final class RecentReads {
  /** Each read in the sample stands for so many. */
  public static final int ONE_IN = 64;

  private static final int MOST_READS = 256;
  private static final int LONGEST_URI = 1024;
  private static final long RECENT_NANOS = Duration.ofSeconds(15).toNanos();

  private record Sampled(String uri, int status, long nanoTime) {}

  private final AtomicLong reads = new AtomicLong();
  private final AtomicReferenceArray<Sampled> ring = new AtomicReferenceArray<>(MOST_READS);

  void note(Kind kind, String uri, int status, long nanoTime) {
    if ((kind == Kind.PAGE || kind == Kind.COUNTERS || kind == Kind.POST)
        && uri.length() <= LONGEST_URI) {
      long count = reads.incrementAndGet();
      if (count % ONE_IN == 0) {
        ring.set((int) (count / ONE_IN % MOST_READS), new Sampled(uri, status, nanoTime));
      }
    }
  }

  /** The reads' URIs, or none if one was turned away, since even a cold gateway then helps. */
  public List<String> sample(long nanoTime) {
    List<Sampled> recent =
        IntStream.range(0, MOST_READS)
            .mapToObj(ring::get)
            .filter(Objects::nonNull)
            .filter(read -> nanoTime - read.nanoTime() < RECENT_NANOS)
            .toList();
    return recent.stream().anyMatch(read -> read.status() == 503)
        ? List.of()
        : recent.stream().filter(read -> read.status() == 200).map(Sampled::uri).toList();
  }
}
