package feedshift.client;

import java.util.Arrays;
import java.util.BitSet;

/** A gateway turned the request down, and would do so again. */
public final class RefusedException extends FeedshiftException {
  private final int status;
  private final int position;
  private final String field;

  /** How far after the event at fault each further one with the same fault is. */
  private final int[] distances;

  private final String lossReport;

  RefusedException(int status, String detail, int position, String field, int[] distances) {
    this(status, detail, position, field, distances, "");
  }

  private RefusedException(
      int status, String detail, int position, String field, int[] distances, String lossReport) {
    super(detail, null);
    this.lossReport = lossReport;
    this.status = status;
    this.position = position;
    this.field = field;
    this.distances = distances;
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

  /**
   * For a read's 409, the opaque text that {@link Feedshift#noteLossHeard} takes. It says which
   * token was refused, and after which restore. It is empty for any other refusal.
   */
  public String lossReport() {
    return lossReport;
  }

  RefusedException ofLoss(HeldToken refused, String history) {
    String detail = String.valueOf(getMessage());
    return new RefusedException(
        status, detail, position, field, distances, refused + " " + history);
  }

  /** This client sends only valid types, so a gateway that refuses one has yet to be upgraded. */
  RefusedException ofOlderGateway() {
    String detail = getMessage() + ", since this gateway runs an older release: finish the upgrade";
    return new RefusedException(501, detail, position, field, distances);
  }

  /** Every event that is known to have this fault. A gateway before 0.6.1 names only the first. */
  BitSet positions() {
    BitSet all = new BitSet();
    if (position >= 0) {
      all.set(position);
      Arrays.stream(distances).forEach(distance -> all.set(position + distance));
    }
    return all;
  }

  /** The same complaint, for a caller who knows the event by another position. */
  RefusedException at(int callersPosition) {
    String detail =
        String.valueOf(getMessage()).replaceFirst("^event \\d+", "event " + callersPosition);
    return new RefusedException(status, detail, callersPosition, field, distances);
  }
}
