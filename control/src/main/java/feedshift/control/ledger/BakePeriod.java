package feedshift.control.ledger;

/**
 * What the {@code CutoverGuard} records in the control log, so that the next leader goes on with
 * it. A new leader starts every timer afresh, which only watches for longer.
 *
 * @param isOn the latest cutover is still being watched
 * @param failedTries how often in this move a cutover was followed by a retreat
 * @param hasRetreated shards were sent back since the latest cutover
 */
public record BakePeriod(boolean isOn, int failedTries, boolean hasRetreated) {
  static final BakePeriod NONE = new BakePeriod(false, 0, false);
}
