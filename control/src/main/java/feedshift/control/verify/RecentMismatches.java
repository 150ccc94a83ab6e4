package feedshift.control.verify;

import feedshift.control.ledger.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a mismatch, and keeps it in the status for a moment. A small shard is mended within a
 * second, and whoever polls for the verdict must not take that for a pass.
 */
public final class RecentMismatches {
  private static final Logger LOG = LoggerFactory.getLogger(RecentMismatches.class);
  private static final long LEAST_SHOWN_MILLIS = 3000;

  private record Found(String fault, long at) {}

  private final Map<Integer, Found> found = new HashMap<>();

  public void watch(List<Shard> shards, long now) {
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      String fault = shard.check().fault();
      if ((shard.isOnRowStore() || shard.check().barsList()) && !fault.isEmpty()) {
        if (found.putIfAbsent(number, new Found(fault, now)) == null) {
          LOG.warn("Shard {}: {}", number, fault);
        }
      } else {
        found.computeIfPresent(
            number, (_, last) -> now - last.at() < LEAST_SHOWN_MILLIS ? last : null);
      }
    }
  }

  /** The open mismatch, or else one that has only just been found, or empty. */
  public String of(int number, Shard shard) {
    Found last = found.get(number);
    return shard.check().fault().isEmpty() && last != null ? last.fault() : shard.check().fault();
  }
}
