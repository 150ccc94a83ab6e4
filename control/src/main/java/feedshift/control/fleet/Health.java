package feedshift.control.fleet;

import feedshift.control.ledger.Shard;
import feedshift.control.ledger.StoreLedger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * How well a data center is placed to keep its promises. All but the first count shards.
 *
 * @param visibleLagMillis how long ago the first cut that is not yet visible was made
 * @param unserved no copy in the serving store is live
 * @param degraded on the row store, with a seated copy that is not live
 * @param differing the last verification found a mismatch
 */
public record Health(
    long visibleLagMillis, int unserved, int degraded, int differing, int relocating) {
  public static Health of(StoreLedger ledger, StoreNodeTracker fleet, long visibleLagMillis) {
    return new Health(
        visibleLagMillis,
        count(ledger, fleet, (shard, live) -> (live & Shard.storeOf(shard.epoch())) == 0),
        count(
            ledger,
            fleet,
            (shard, live) ->
                shard.isOnRowStore()
                    && (shard.seats().copiesOn(shard.seats().seated()) & ~live) != 0),
        count(ledger, fleet, (shard, _) -> !shard.check().fault().isEmpty()),
        count(ledger, fleet, (shard, _) -> !shard.seats().isSettled()));
  }

  /** Of a store that does not serve yet, only its mismatches count. */
  public Health withMismatchesOf(StoreLedger other) {
    long more = other.shards().stream().filter(shard -> !shard.check().fault().isEmpty()).count();
    return new Health(visibleLagMillis, unserved, degraded, differing + (int) more, relocating);
  }

  private static int count(
      StoreLedger ledger, StoreNodeTracker fleet, BiPredicate<Shard, Long> test) {
    return (int)
        IntStream.range(0, ledger.shards().size())
            .filter(number ->
                test.test(
                    ledger.shard(number), ledger.shard(number).readable() & fleet.live(number)))
            .count();
  }
}
