package feedshift.client;

import org.jspecify.annotations.Nullable;

/** A call that did not succeed. */
public class FeedshiftException extends RuntimeException {
  FeedshiftException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
