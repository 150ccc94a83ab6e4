package feedshift.core.api;

import feedshift.core.config.LogSeats;
import feedshift.core.config.Revocations;
import feedshift.runtime.Method;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What log nodes tell each other, and the operator, about their {@link LogSeats}. */
public final class SeatsApi {
  /** Releases up to 0.8.0 refuse it. */
  public static final Method<Method.None, Report> REPORT =
      Method.of(11, "log.seats", Method.None.class, Report.class);

  private SeatsApi() {}

  /**
   * One log node's view.
   *
   * @param moves all that it has heard of
   * @param ready the partitions in which it has a seat, and has caught up
   * @param work what it is doing to take a seat or to clear one away, or empty
   */
  public record Report(
      List<LogSeats.Move> moves, int[] ready, String work, @Nullable Revocations known) {
    public boolean isReadyIn(int partition) {
      return Arrays.stream(ready).anyMatch(number -> number == partition);
    }
  }
}
