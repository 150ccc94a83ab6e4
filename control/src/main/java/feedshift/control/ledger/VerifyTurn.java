package feedshift.control.ledger;

/**
 * Where the daily verification stands. It is stored, so its fields cannot change.
 *
 * @param shard the next to be verified, in the store that serves then
 * @param dueAt a Unix time in milliseconds
 */
public record VerifyTurn(int shard, long dueAt) {}
