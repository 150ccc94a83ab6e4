package feedshift.client;

/** No gateway answered in time. A write may or may not be saved, and is safe to send again. */
public final class UnavailableException extends FeedshiftException {
  UnavailableException(String message) {
    super(message, null);
  }
}
