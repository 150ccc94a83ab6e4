package feedshift.core.api;

import feedshift.core.event.EventType;
import feedshift.runtime.Bytes;
import feedshift.runtime.Method;

/** The calls by which a gateway asks the log for the stream and for watchers of counters. */
public final class StreamApi {
  private StreamApi() {}

  /**
   * The first matching events of a range, each once, from any replica that has committed it. The
   * answer may stop short of the range's end with fewer events than were asked for, or none.
   */
  public static final Method<ReadQuery, LogApi.Events> READ =
      Method.of(930, "stream", ReadQuery.class, LogApi.Events.class);

  /**
   * Which of some users may have written lately, from one current replica. Any two replicas'
   * answers together name everyone who has an acknowledged write there.
   */
  public static final Method<WritersQuery, Writers> WRITERS =
      Method.of(938, "writers", WritersQuery.class, Writers.class);

  /** Asks about the users' events at or after a position of the partition's home stream. */
  public record WritersQuery(int partition, long[] users, long homePosition) {}

  public record Writers(long[] users) {}

  /** The answer ends with the event that reaches either limit. */
  public record ReadQuery(LogApi.EventsQuery range, Filter filter, int mostEvents, int mostBytes) {}

  /**
   * Which events a reader wants.
   *
   * @param types a bit for each {@link EventType}'s ordinal
   * @param part which share of the actors, from 0 to below {@code parts}
   */
  public record Filter(long types, int part, int parts) {
    /** Readers keep positions for their parts, so an actor's part must never change. */
    public boolean matches(EventType type, long actor) {
      return (types & bitOf(type)) != 0 && Math.floorMod(Bytes.mix(actor, parts), parts) == part;
    }

    public static long bitOf(EventType type) {
      return 1L << type.ordinal();
    }
  }
}
