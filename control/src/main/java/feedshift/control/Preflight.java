package feedshift.control;

import feedshift.control.Shard.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks disk, replicas and lag for the shards that are starting, and names what is short. Any of
 * these can pass, so a start waits and is never refused.
 */
final class Preflight {
  private static final double ROW_BYTES_PER_LIST_BYTE = 1.0;
  private static final double PEAK_OVER_FINAL = 1.5;

  private static final long HIGH_LAG_MILLIS = 2000;

  /** A list store that never catches up is a reason to move, so this wait has an end. */
  private static final long LONGEST_LAG_WAIT_MILLIS = 10_000;

  /** A row node's part in the backfills: what they will come to, and what is there already. */
  private record Share(double finalBytes, double heldBytes) {
    Share plus(Share other) {
      return new Share(finalBytes + other.finalBytes, heldBytes + other.heldBytes);
    }

    long toFinish() {
      return Math.max(Fleet.LEAST_FREE_DISK, (long) (finalBytes - heldBytes));
    }

    long toPeak() {
      return Math.max(toFinish(), (long) (PEAK_OVER_FINAL * finalBytes - heldBytes));
    }
  }

  private final Fleet fleet;
  private final Map<Integer, Share> shares = new HashMap<>();
  private long lagMillis;
  private long checkingSince = -1;

  Preflight(Fleet fleet) {
    this.fleet = fleet;
  }

  void beginRound(Shard[] shards, long lag) {
    lagMillis = lag;
    shares.clear();
    boolean checking = false;
    for (int number = 0; number < shards.length; number++) {
      Phase phase = shards[number].phase();
      checking |= phase == Phase.CHECKING && !shards[number].wish().paused();
      if (phase == Phase.CHECKING || phase == Phase.BACKFILLING) {
        addShares(number);
      }
    }
    if (!checking) {
      checkingSince = -1;
    } else if (checkingSince < 0) {
      checkingSince = fleet.now();
    }
  }

  /**
   * Whether a shard's backfill may begin. Sizes are estimates, so only a disk too small for the
   * finished copies holds it up. Missing replicas are waited for later, before verification.
   */
  boolean passes(int number) {
    return (lagMillis <= HIGH_LAG_MILLIS || fleet.now() - checkingSince >= LONGEST_LAG_WAIT_MILLIS)
        && Shard.each(reportingRows(number))
            .allMatch(copy -> fleet.freeDisk(number, copy) >= share(number, copy).toFinish());
  }

  /** What is short for a starting shard, and then what else it waits for. */
  String shortages(int number, String waitsFor) {
    List<String> found = new ArrayList<>();
    Shard.each(reportingRows(number))
        .forEach(copy -> {
          Share share = share(number, copy);
          long free = fleet.freeDisk(number, copy);
          if (free < share.toPeak()) {
            found.add(
                "disk is %s on %s: %d MiB free, for about %d MiB more, and %d MiB at the peak"
                    .formatted(
                        free < share.toFinish() ? "short" : "tight",
                        fleet.names(number, 1L << copy),
                        free >> 20,
                        share.toFinish() >> 20,
                        share.toPeak() >> 20));
          }
        });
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
    long listBytes =
        Shard.each(fleet.all(number) & Shard.LIST)
            .mapToLong(copy -> fleet.bytes(number, copy))
            .max()
            .orElseThrow();
    Shard.each(fleet.all(number) & Shard.ROWS)
        .forEach(copy -> {
          int node = fleet.node(number, copy);

          shares.merge(
              node,
              new Share(ROW_BYTES_PER_LIST_BYTE * listBytes, (double) fleet.bytes(number, copy)),
              Share::plus);
        });
  }

  private long reportingRows(int number) {
    return fleet.all(number) & Shard.ROWS & fleet.reporting(number);
  }

  private Share share(int number, int copy) {
    return shares.getOrDefault(fleet.node(number, copy), new Share(0, 0));
  }
}
