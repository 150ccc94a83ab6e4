package feedshift.core.api;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.event.EventType;
import feedshift.runtime.Method;
import java.util.Arrays;

/** How control's flow control hears of work, and how it hands out the stores' time. */
public final class FlowApi {
  private FlowApi() {}

  /** Kinds of event that cost the stores about the same. Arrays below are indexed by it. */
  public enum Load {
    /** Likes, unlikes, edits and comments, which change a few cells. */
    LIGHT(4_000),
    /** Follows and unfollows, which change a feed by all of an author's posts. */
    FOLLOW(40_000),
    /** Posts, deletes, takedowns and closes, which change the feed of every follower. */
    POST(100_000),
    /** Mirrored events that arrived before this leader of control was listening. */
    UNKNOWN(20_000);

    public static final int COUNT = values().length;

    private static final int BYTES_PER_UNIT = 1024;
    private static final int MOST_BYTES_WITHOUT_TEXT = 64;

    /** One unit's weight: a cautious guess at the stores' time for it. */
    public final long assumedNanos;

    Load(long assumedNanos) {
      this.assumedNanos = assumedNanos;
    }

    /** The weight of so many units of each kind. */
    public static long weightOf(long[] units) {
      return Arrays.stream(values())
          .mapToLong(load -> units[load.ordinal()] * load.assumedNanos)
          .sum();
    }

    public static Load of(EventType type) {
      return switch (type) {
        case LIKE, UNLIKE, EDIT, COMMENT -> LIGHT;
        case FOLLOW, UNFOLLOW, MUTE, UNMUTE, BLOCK, UNBLOCK -> FOLLOW;
        case REVIEW, PHOTO, CHECKIN, DELETE, HIDE, UNHIDE, CLOSE -> POST;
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

  /** The work of five posts, which the {@link WriteGate} names while the stores trail. */
  public static final long SMALL_WRITE_NANOS = 5 * Load.POST.assumedNanos;

  /**
   * The share of the stores' time for bulk writes in a partition. The other side must catch up
   * within ten seconds for each minute of it.
   */
  public static final double PARTED_SHARE = 0.125;

  /** The stores are sized to apply so many times the {@link #peakWeight} in a catch-up. */
  public static final double PEAKS_IN_A_CATCH_UP = 6;

  /** How much of the stores' time the live writes that are not applied yet may take. */
  public static final long LIVE_WINDOW_MILLIS = 800;

  /** The weight of 5,000 posts or 125,000 likes. */
  private static final long PEAK_WEIGHT_PER_NODE = 500_000_000;

  /**
   * The weight of a second of a side's own live writes that is ordinary for its size. It is about
   * one and a half times the standard workload's, on the machines that are planned for that.
   */
  public static long peakWeight(Layout layout, Dc dc) {
    int nodesPerCopy = layout.nodes(dc, Role.ROW).length / layout.config().rowCopies();
    return PEAK_WEIGHT_PER_NODE * Math.max(1, nodesPerCopy);
  }

  /** About how long a saved event takes to be reported to control and taken into a cut. */
  public static long transitMillis(Layout layout) {
    return layout.config().cutIntervalMs();
  }

  /** A gateway that has bulk writes reports on them, and learns how fast they may go. */
  public static final Method<BulkReport, BulkPace> BULK =
      Method.of(50, "bulk", BulkReport.class, BulkPace.class);

  /**
   * A gateway that has bulk writes. {@code units} and {@code weights} are unused, and keep their
   * places in the message.
   *
   * @param wasHeld whether they wait for their turn
   */
  public record BulkReport(int gateway, long[] units, boolean wasHeld, long[] weights) {
    public BulkReport(int gateway, boolean wasHeld) {
      this(gateway, new long[Load.COUNT], wasHeld, new long[0]);
    }
  }

  /**
   * How fast a gateway's bulk writes may go.
   *
   * @param nanosPerUnit unused. It keeps its place in the message
   * @param lagMillis all that was in a cut so long ago has been applied, in both data centers
   * @param windowMillis how much of the stores' time its unapplied bulk writes may take
   * @param share the part of the stores' time that they may take, which is below 1 in a partition
   * @param hasReaders whether anyone reads, in either data center
   */
  public record BulkPace(
      long[] nanosPerUnit, long lagMillis, long windowMillis, double share, boolean hasReaders) {
    public static BulkPace of(long lagMillis, long windowMillis, double share) {
      return new BulkPace(new long[0], lagMillis, windowMillis, share, false);
    }

    public BulkPace withReaders(boolean hasReaders) {
      return new BulkPace(nanosPerUnit, lagMillis, windowMillis, share, hasReaders);
    }
  }

  /** It is unused, and keeps its place in the messages. */
  public record LiveReport(int gateway, long nanos, long sidesUsualNanos) {}

  /**
   * Which writes gateways may take.
   *
   * @param largestLiveNanos gateways only look for {@link #LAG_IS_EXCUSED}
   * @param noRoom why all events but deletes, hides, closes and unfollows must be refused, or empty
   * @param refusesDeletes whether those must be refused too
   * @param isRoomUnknown a new leader has yet to hear the list nodes, so the last word on room
   *     stands
   */
  public record WriteGate(
      long largestLiveNanos, String noRoom, boolean refusesDeletes, boolean isRoomUnknown) {
    /** The stores trail only because some have stood still, so no live write need wait for them. */
    public static final long LAG_IS_EXCUSED = Long.MAX_VALUE;

    public static final WriteGate OPEN = new WriteGate(LARGEST_LIVE_NANOS, "");

    public WriteGate(long largestLiveNanos, String noRoom) {
      this(largestLiveNanos, noRoom, false, false);
    }

    /** Any event may take memory, but those that mostly free it are refused last. */
    public boolean hasRoomFor(EventType type) {
      return noRoom.isEmpty()
          || (!refusesDeletes
              && (type == EventType.DELETE
                  || type == EventType.HIDE
                  || type == EventType.CLOSE
                  || type == EventType.UNFOLLOW));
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
