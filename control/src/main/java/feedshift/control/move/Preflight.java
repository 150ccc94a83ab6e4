package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.core.sizing.RowFootprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks disk, replicas and lag for the shards that are starting, and names what is short. Any of
 * these can pass, so a start waits and is never refused.
 */
final class Preflight {
  /** A move of 200 s adds a fifteenth at full scale, so this leaves room for a slow one. */
  private static final double GROWTH = 1.2;

  private static final long HIGH_LAG_MILLIS = 2000;

  /** A list store that never catches up is a reason to move, so this wait has an end. */
  private static final long LONGEST_LAG_WAIT_MILLIS = 10_000;

  /** A row node's part in the backfills: their list copies, and what its own already hold. */
  private record Share(double listBytes, double heldBytes) {
    Share plus(Share other) {
      return new Share(listBytes + other.listBytes, heldBytes + other.heldBytes);
    }
  }

  private final StoreNodeTracker fleet;
  private final Map<Integer, Share> shares = new HashMap<>();
  private long allListBytes;
  private long lagMillis;
  private long checkingSince = -1;

  Preflight(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  void beginRound(Shard[] shards, long lag) {
    lagMillis = lag;
    shares.clear();
    allListBytes = 0;
    boolean checking = false;
    for (int number = 0; number < shards.length; number++) {
      Phase phase = shards[number].phase();
      checking |= phase == Phase.CHECKING && !shards[number].wish().paused();
      if (phase == Phase.CHECKING || phase == Phase.BACKFILLING) {
        addShares(number);
      }
      allListBytes += fleet.listBytes(number);
    }
    if (!checking) {
      checkingSince = -1;
    } else if (checkingSince < 0) {
      checkingSince = fleet.now();
    }
  }

  /**
   * Whether a shard's backfill may begin. Missing replicas are waited for later, before
   * verification.
   */
  boolean passes(int number) {
    return (lagMillis <= HIGH_LAG_MILLIS || fleet.now() - checkingSince >= LONGEST_LAG_WAIT_MILLIS)
        && Shard.each(reportingRows(number))
            .allMatch(copy -> fleet.freeDisk(number, copy) >= needed(number, copy));
  }

  /** What is short for a shard that has yet to begin. */
  String shortages(int number) {
    return shortages(number, false, "");
  }

  /** What is short for a shard that has begun, and then what else it waits for. */
  String shortages(int number, String waitsFor) {
    return shortages(number, true, waitsFor);
  }

  private String shortages(int number, boolean hasBegun, String waitsFor) {
    List<String> found = new ArrayList<>();
    for (int copy : Shard.each(reportingRows(number)).toArray()) {
      long free = fleet.freeDisk(number, copy);
      // A backfill's own scratch files have taken a part of what it needs.
      if (free < (hasBegun ? StoreNodeTracker.LEAST_FREE_DISK : needed(number, copy))) {
        found.add(
            "disk is short on %s: %d MiB free, for about %d MiB more at the peak"
                .formatted(
                    fleet.names(number, 1L << copy), free >> 20, needed(number, copy) >> 20));
      }
    }
    long silent = fleet.all(number) & ~fleet.reporting(number);
    if (silent != 0) {
      found.add("replicas are short: no word from " + fleet.names(number, silent));
    }
    if (lagMillis > HIGH_LAG_MILLIS) {
      found.add("lag is high: the stores trail by " + lagMillis / 1000 + " s");
    }
    if (!waitsFor.isEmpty()) {
      found.add(waitsFor);
    }
    return String.join("; ", found);
  }

  private void addShares(int number) {
    Shard.each(fleet.all(number) & Shard.ROWS)
        .forEach(copy -> {
          int node = fleet.node(number, copy);

          shares.merge(
              node,
              new Share((double) fleet.listBytes(number), (double) fleet.bytes(number, copy)),
              Share::plus);
        });
  }

  private long reportingRows(int number) {
    return fleet.all(number) & Shard.ROWS & fleet.reporting(number);
  }

  private long needed(int number, int copy) {
    Share share = shares.getOrDefault(fleet.node(number, copy), new Share(0, 0));
    double peak = RowFootprint.peakBytes(share.listBytes, (double) allListBytes, GROWTH);
    return Math.max(StoreNodeTracker.LEAST_FREE_DISK, (long) (peak - share.heldBytes));
  }
}
