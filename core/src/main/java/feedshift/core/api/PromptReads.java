package feedshift.core.api;

import feedshift.runtime.Method;
import java.util.List;

/**
 * The stores' reads in a second form, which never waits for a cut. A copy that has yet to apply it
 * refuses at once as {@code NOT_READY}, so that the gateway can ask another.
 */
public final class PromptReads {
  private static final int FIRST_ID = 160;

  /** Their places give the ids, so the order must stay. */
  private static final List<Method<?, ?>> READS =
      List.of(
          StoreApi.FEED,
          StoreApi.GATHER,
          StoreApi.REFERENCES,
          StoreApi.RATING,
          StoreApi.FOLLOWS,
          ViewApi.READ,
          RestrictionsApi.READ,
          CommentsApi.READ);

  private PromptReads() {}

  public static <Q, R> Method<Q, R> of(Method<Q, R> read) {
    int place = READS.indexOf(read);
    if (place < 0) {
      throw new IllegalArgumentException(read.name() + " is not a store's read");
    }
    return new Method<>(FIRST_ID + place, read.name(), read.request(), read.answer(), true);
  }
}
