package feedshift.core.api;

import feedshift.core.event.EventType;
import feedshift.runtime.Method;

/** How control's flow control hears of work, and how it hands out the stores' time. */
public final class FlowApi {
  private FlowApi() {}

  /** Kinds of event that cost the stores about the same. Arrays below are indexed by it. */
  public enum Load {
    /** Likes, unlikes and edits, which change one cell. */
    LIGHT(4_000),
    /** Follows and unfollows, which change a feed by all of an author's posts. */
    FOLLOW(40_000),
    /** Posts and deletes, which change the feed of every follower. */
    POST(100_000),
    /** Mirrored events that arrived before this leader of control was listening. */
    UNKNOWN(20_000);

    public static final int COUNT = values().length;

    private static final int BYTES_PER_UNIT = 1024;
    private static final int MOST_BYTES_WITHOUT_TEXT = 64;

    /** The stores' time that one unit is assumed to take, until its real cost is learned. */
    public final long assumedNanos;

    Load(long assumedNanos) {
      this.assumedNanos = assumedNanos;
    }

    public static Load of(EventType type) {
      return switch (type) {
        case LIKE, UNLIKE, EDIT -> LIGHT;
        case FOLLOW, UNFOLLOW -> FOLLOW;
        case REVIEW, PHOTO, CHECKIN, DELETE -> POST;
      };
    }

    /**
     * An event is one unit of its kind, and a long one is several. A text takes as long to mirror
     * and store in an edit as in a post, so it makes more of the cheaper units.
     */
    public int units(int eventBytes) {
      if (this != LIGHT) {
        return 1 + eventBytes / BYTES_PER_UNIT;
      }
      long textBytes = Math.max(0, eventBytes - MOST_BYTES_WITHOUT_TEXT);
      return 1 + (int) (textBytes * POST.assumedNanos / BYTES_PER_UNIT / assumedNanos);
    }
  }

  /** A write that is assumed to take the stores longer than this is bulk: 100 posts, say. */
  public static final long LARGEST_LIVE_NANOS = 10_000_000;

  /** The work of five posts. Such writes are the last to be held back. */
  public static final long SMALL_WRITE_NANOS = 5 * Load.POST.assumedNanos;

  /**
   * The share of the stores' time for heavy callers in a partition. The other side must catch up
   * within ten seconds for each minute of it.
   */
  public static final double PARTED_SHARE = 0.15;

  /** A gateway that has bulk writes reports on them, and learns how fast they may go. */
  public static final Method<BulkReport, BulkPace> BULK =
      Method.of(50, "bulk", BulkReport.class, BulkPace.class);

  /**
   * A gateway's bulk writes since its last report.
   *
   * @param units what it has let through
   * @param wasHeld whether they had to wait for the pace
   * @param weights the most units that one of its next events counts for, or none
   */
  public record BulkReport(int gateway, long[] units, boolean wasHeld, long[] weights) {
    public BulkReport(int gateway, long[] units, boolean wasHeld) {
      this(gateway, units, wasHeld, new long[0]);
    }
  }

  /** How long the gateway is to wait after each unit that it lets through. */
  public record BulkPace(long[] nanosPerUnit) {}

  /**
   * The stores' time that a second's live writes are assumed to take.
   *
   * @param nanos for those that this gateway has just taken
   * @param sidesUsualNanos for the usual ones of all gateways, or 0 while batches have no limit
   */
  public record LiveReport(int gateway, long nanos, long sidesUsualNanos) {}

  /**
   * Which writes gateways may take.
   *
   * @param largestLiveNanos a live write that is assumed to take longer than this must wait
   * @param noRoom why all events but deletes and unfollows must be refused, or empty
   * @param refusesDeletes whether those must be refused too
   * @param isRoomUnknown a new leader has yet to hear the list nodes, so the last word on room
   *     stands
   */
  public record WriteGate(
      long largestLiveNanos, String noRoom, boolean refusesDeletes, boolean isRoomUnknown) {
    public static final WriteGate OPEN = new WriteGate(LARGEST_LIVE_NANOS, "");

    public WriteGate(long largestLiveNanos, String noRoom) {
      this(largestLiveNanos, noRoom, false, false);
    }

    /** Any event may take memory, but those that mostly free it are refused last. */
    public boolean hasRoomFor(EventType type) {
      return noRoom.isEmpty()
          || (!refusesDeletes && (type == EventType.DELETE || type == EventType.UNFOLLOW));
    }
  }

  /**
   * How fast one node lets background work go.
   *
   * @param share of full speed, above 0 and up to 1
   * @param resource what its machine is short of, if the share is under 1
   */
  public record Pace(double share, int node, String resource) {
    public static final String PROCESSORS = "processors";
    public static final Pace FULL = new Pace(1, 0, "");
  }

  /** Between which shares of full speed a machine chooses a replay's pace. */
  public record PaceBounds(double least, double most) {}

  /** The units in a range of a partition's mirrored stream. */
  public record MirroredRange(long from, long to, long[] units) {}
}
