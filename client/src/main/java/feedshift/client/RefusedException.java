package feedshift.client;

/** A gateway turned the request down, and would do so again. */
public final class RefusedException extends FeedshiftException {
  private final int status;
  private final int position;
  private final String field;

  RefusedException(int status, String detail, int position, String field) {
    super(detail, null);
    this.status = status;
    this.position = position;
    this.field = field;
  }

  /** The HTTP status. */
  public int status() {
    return status;
  }

  /** The place of the event at fault among those passed in, or -1. */
  public int position() {
    return position;
  }

  /** The field or parameter at fault, or empty. */
  public String field() {
    return field;
  }

  /** The same complaint, for a caller who knows the event by another position. */
  RefusedException at(int callersPosition) {
    String detail =
        String.valueOf(getMessage()).replaceFirst("^event \\d+", "event " + callersPosition);
    return new RefusedException(status, detail, callersPosition, field);
  }
}
