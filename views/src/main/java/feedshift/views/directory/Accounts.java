package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import org.jspecify.annotations.Nullable;

/** What a directory says of whole accounts, as of any place that it covers. */
public interface Accounts {
  /** Whether a place holds a close of the account. It is quick for an author who has none. */
  boolean isClosed(long author, Place place);

  /**
   * What a close right after a place would delete, or null if the account is closed there. It stops
   * soon after it has found more than {@code most}.
   */
  @Nullable Remains remains(long author, Place place, int most);
}
