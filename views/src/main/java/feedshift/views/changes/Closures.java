package feedshift.views.changes;

import feedshift.core.config.Dc;
import feedshift.views.directory.Remains;
import org.jspecify.annotations.Nullable;

/** What the derivation of one range needs to know of closed accounts. */
public interface Closures {
  /** Whether the range's end holds a close of the author's account. */
  boolean isClosed(long author);

  /**
   * Takes one of the range's closes, and gives what the account had at the range's start. It gives
   * null for any close but the account's first.
   */
  @Nullable Remains take(long author, Dc stream, long offset);
}
