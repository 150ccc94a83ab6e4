package feedshift.gateway.query;

import feedshift.core.config.View;
import org.jspecify.annotations.Nullable;

/** What a read's entries are to have besides their usual fields. */
public record Included(boolean likes, boolean comments) {
  public static final Included NOTHING = new Included(false, false);

  /** The optional view that this needs, if any. */
  public @Nullable View view() {
    return likes ? View.LIKES : null;
  }
}
