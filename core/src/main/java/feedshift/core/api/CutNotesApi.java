package feedshift.core.api;

import feedshift.runtime.Method;
import java.util.Arrays;
import java.util.List;

/**
 * How the order in which a data center showed its events outlives its control, so that the other
 * one can take them in steps after a refill.
 */
public final class CutNotesApi {
  /** A log replica asks control's leader for its cuts. It gets none unless the sides are parted. */
  public static final Method<UnsharedQuery, Notes> UNSHARED =
      Method.of(154, "unshared_cuts", UnsharedQuery.class, Notes.class);

  /**
   * The survivor asks a refilled log node for the cuts that its old logs have noted. It gets those
   * up to which the partition's log of today has the same events at the same offsets.
   */
  public static final Method<ProvenQuery, Notes> PROVEN =
      Method.of(155, "proven_cuts", ProvenQuery.class, Notes.class);

  private CutNotesApi() {}

  /** Asks for the cuts that hold more than this many home events, oldest first. */
  public record UnsharedQuery(long afterEvents) {}

  /** The cuts whose number of home events lies strictly between these two. */
  public record Span(long after, long before) {
    public boolean has(Note note) {
      return note.events() > after && note.events() < before;
    }
  }

  public record ProvenQuery(int partition, Span span) {}

  /** A cut's position in each partition's home stream. */
  public record Note(List<Long> positions) {
    public static Note of(long[] positions) {
      return new Note(Arrays.stream(positions).boxed().toList());
    }

    public long[] toArray() {
      return positions.stream().mapToLong(Long::longValue).toArray();
    }

    public long events() {
      return Arrays.stream(toArray()).sum();
    }
  }

  public record Notes(List<Note> cuts) {}
}
