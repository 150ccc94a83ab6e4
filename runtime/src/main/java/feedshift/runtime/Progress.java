package feedshift.runtime;

/**
 * What one connection has last received, by which its {@linkplain Loop#transfer transfers} are
 * judged. Answers cross a connection in the order in which the callee sent them. So while answers
 * to earlier calls still arrive, a late one may only be waiting behind them.
 */
public final class Progress {
  private long callId = Long.MAX_VALUE;
  private long arrivedAt;

  /** Notes that all or a part of a call's answer has arrived. Ids rise with each call. */
  public void arrived(long callId, long now) {
    this.callId = callId;
    arrivedAt = now;
  }

  /**
   * How much longer an overdue transfer may wait. It has timed out if this is not positive.
   *
   * @param horizon the last call that was made before the transfer first became overdue. An answer
   *     to a later call proves that the callee did not answer the transfer in time
   */
  public long nanosLeft(long horizon, long patienceNanos, long now) {
    return callId > horizon ? 0 : patienceNanos - (now - arrivedAt);
  }
}
