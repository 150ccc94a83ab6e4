package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.VerifyTurn;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Has each shard verified once a day, since a copy can go wrong after any verification. The shards
 * take even turns, so the work is spread over the day. The next turn is recorded, and so outlasts
 * restarts. See journal/limits-of-verification.md.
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
      return new VerifyTurn(0, nextAt);
    }
    int number = turn.shard() % shards.length;
    if (wallMillis < turn.dueAt()) {
      // A clock that was far ahead must not put the turn off for as long.
      boolean isTooFar = turn.dueAt() > nextAt + PERIOD.toMillis();
      return isTooFar ? new VerifyTurn(number, nextAt) : null;
    }
    // The target of a second move is compared with its source as a whole, so one turn is enough.
    boolean isCovered =
        !isAlone && fleet.isSecondMove() && number > 0 && !fleet.hasLostListCopies(number);
    Shard shard = shards[number];
    if (!isCovered && isAtRest(shard) && hasWitnesses(fleet, number, shard)) {
      shards[number] =
          shard.with(shard.wish().throttling(true)).with(shard.check().at(0)).changedIn(version);
    }
    return new VerifyTurn((number + 1) % shards.length, nextAt);
  }

  /** Any other shard has no row copies, is being verified, or waits for an operator. */
  private static boolean isAtRest(Shard shard) {
    boolean isHeld =
        shard.phase() == Phase.READY && !shard.wish().wantsRow() && !shard.hasGoneBack();
    return (isHeld || shard.isOnRowStore())
        && !shard.wish().paused()
        && !shard.check().wanted()
        && shard.check().fault().isEmpty();
  }

  /** Without them it would wait, and hold up a finish or a rebalance that needs none. */
  private static boolean hasWitnesses(StoreNodeTracker fleet, int number, Shard shard) {
    long usable = fleet.built(number) & ~fleet.stuck(number);
    return Long.bitCount(Shard.ROWS & shard.holders() & usable) >= Verifier.LEAST_ROW_COPIES;
  }
}
