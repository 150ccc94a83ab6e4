package feedshift.core.api;

/**
 * What a gateway knows of a partition that is not caught up yet. Its times are milliseconds, and
 * are held and sent as {@link CompleteTimes} are.
 *
 * @param partedAt when this side last had all of the other's events
 * @param healedAt when a call across the link last failed
 * @param shown how many of the other side's events this side shows
 * @param savedAt about when the last of those was saved
 * @param servesUntil until when reads are served if no further event is shown
 */
public record CatchUpTimes(
    long partedAt, long healedAt, long shown, long savedAt, long servesUntil) {

  /** Turns times into their ages at the given millisecond, and such ages back into times. */
  public CatchUpTimes before(long millis) {
    return new CatchUpTimes(
        millis - partedAt, millis - healedAt, shown, millis - savedAt, millis - servesUntil);
  }
}
