package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.VerifyTurn;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has each shard verified once a day, since a copy can go wrong after any verification. The shards
 * take even turns, so the work is spread over the day. The next turn is recorded, and so outlasts
 * restarts. A shard that cannot be compared in its turn is compared as soon as it can be. See
 * journal/limits-of-verification.md.
 */
public final class DailyVerification {
  public static final Duration PERIOD = Duration.ofDays(1);

  private DailyVerification() {}

  /**
   * Begins the verification whose turn has come, if any. Returns the next turn, or null if the
   * recorded one stands.
   *
   * @param shards those of the store that serves, as the next record has them so far
   * @param isAlone false while a second move has copies in another row store
   */
  public static @Nullable VerifyTurn step(
      @Nullable VerifyTurn turn,
      StoreNodeTracker fleet,
      Shard[] shards,
      boolean isAlone,
      long version,
      long wallMillis) {
    long nextAt = wallMillis + PERIOD.toMillis() / shards.length;
    if (turn == null) {
      return new VerifyTurn(0, nextAt, List.of());
    }
    boolean isDue = wallMillis >= turn.dueAt();
    // A clock that was far ahead must not put the turn off for as long.
    boolean isTooFar = turn.dueAt() > nextAt + PERIOD.toMillis();
    if (!isDue && !isTooFar && turn.missed().isEmpty()) {
      return null;
    }
    int number = turn.shard() % shards.length;
    TreeSet<Integer> missed = new TreeSet<>(turn.missed());
    // The target of a second move is compared with its source as a whole, so one turn is enough.
    boolean isCovered =
        !isAlone && fleet.isSecondMove() && number > 0 && !fleet.hasLostListCopies(number);
    if (isDue && !isCovered) {
      if (tryToBegin(fleet, shards, number, version)) {
        missed.remove(number);
      } else {
        missed.add(number);
      }
    }
    missed.removeIf(shard -> shard >= shards.length || !takesTurns(shards[shard]));
    // One at a time, since many shards miss their turns in a long pause.
    if (IntStream.range(0, shards.length).noneMatch(it -> isBeingVerified(fleet, it, shards[it]))) {
      for (int shard : missed) {
        if (tryToBegin(fleet, shards, shard, version)) {
          missed.remove(shard);
          break;
        }
      }
    }
    VerifyTurn next =
        new VerifyTurn(
            isDue ? (number + 1) % shards.length : number,
            isDue || isTooFar ? nextAt : turn.dueAt(),
            List.copyOf(missed));
    return next.equals(turn) ? null : next;
  }

  private static boolean tryToBegin(
      StoreNodeTracker fleet, Shard[] shards, int number, long version) {
    Shard shard = shards[number];
    if (!takesTurns(shard) || !isAtRest(shard) || !hasWitnesses(fleet, number, shard)) {
      return false;
    }
    shards[number] =
        shard.with(shard.wish().throttling(true)).with(shard.check().at(0)).changedIn(version);
    return true;
  }

  /** Any other shard has no row copies to compare, or is on its way to a verification. */
  private static boolean takesTurns(Shard shard) {
    return shard.isOnRowStore()
        || (shard.phase() == Phase.READY && !shard.wish().wantsRow() && !shard.hasGoneBack());
  }

  /** Any other shard is being verified, or waits for an operator. */
  private static boolean isAtRest(Shard shard) {
    return !shard.wish().paused() && !shard.check().wanted() && shard.check().fault().isEmpty();
  }

  /** A verification that waits for a dead node or an operator must not hold the others up. */
  private static boolean isBeingVerified(StoreNodeTracker fleet, int number, Shard shard) {
    return shard.check().wanted()
        && !shard.wish().paused()
        && shard.check().fault().isEmpty()
        && hasWitnesses(fleet, number, shard);
  }

  /** Without them it would wait, and hold up a finish or a rebalance that needs none. */
  private static boolean hasWitnesses(StoreNodeTracker fleet, int number, Shard shard) {
    long usable = fleet.built(number) & ~fleet.stuck(number);
    return Long.bitCount(Shard.ROWS & shard.holders() & usable) >= Verifier.LEAST_ROW_COPIES;
  }
}
