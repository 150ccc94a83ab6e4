package feedshift.control.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the daily verification stands.
 *
 * @param shard the next to be verified, in the store that serves then
 * @param dueAt a Unix time in milliseconds
 * @param missed the shards that could not be compared in their turn, and have not been since
 */
public record VerifyTurn(int shard, long dueAt, List<Integer> missed) {
  /** Its fields cannot change, so the missed shards are stored beside it. */
  public record Stored(int shard, long dueAt) {}

  static @Nullable Stored store(@Nullable VerifyTurn turn) {
    return turn == null ? null : new Stored(turn.shard, turn.dueAt);
  }

  static @Nullable List<Integer> missedOf(@Nullable VerifyTurn turn) {
    return turn == null || turn.missed.isEmpty() ? null : turn.missed;
  }

  static @Nullable VerifyTurn restore(@Nullable Stored turn, @Nullable List<Integer> missed) {
    return turn == null
        ? null
        : new VerifyTurn(turn.shard, turn.dueAt, missed == null ? List.of() : missed);
  }
}
