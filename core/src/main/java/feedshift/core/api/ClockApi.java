package feedshift.core.api;

import feedshift.runtime.Method;

/** Lets a gateway compare its clock with those of both data centers' control replicas. */
public final class ClockApi {
  public static final Method<Method.None, WallTime> WALL_CLOCK =
      Method.of(239, "wall_clock", Method.None.class, WallTime.class);

  /** A Unix time. */
  public record WallTime(long millis) {}

  private ClockApi() {}
}
