package feedshift.client;

/**
 * A token that a batcher gave an actor. A read that is refused with it may end that actor's loss.
 *
 * @param isShared whether other actors may have got the same text
 * @param isJoined whether it includes more than one chain
 * @param hadLoss whether one of those was known to be lost
 * @param losses how many chains the batcher had seen lost by then
 */
record Given(String token, boolean isShared, boolean isJoined, boolean hadLoss, int losses) {
  /** An unknown reader is taken for this actor only if nobody else got the token. */
  boolean wasRefusedTo(long actor, RefusedTokens refused, int loss, RefusedTokens.Moment found) {
    RefusedTokens.Moment notBefore = loss <= losses ? null : found;
    return refused.covers(token, actor, notBefore)
        || (!isShared && refused.covers(token, RefusedTokens.ANYONE, notBefore));
  }

  /**
   * Whether its refusal has told of the batcher's loss with that number. Otherwise the refusal may
   * have been for another chain, before this one was lost.
   */
  boolean tellsOf(int loss, int lossesNow) {
    return loss <= losses || !isJoined || (!hadLoss && lossesNow == losses + 1);
  }
}
