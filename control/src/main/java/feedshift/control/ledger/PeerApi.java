package feedshift.control.ledger;

import feedshift.core.api.Cut;
import feedshift.core.api.Eras;
import feedshift.core.api.Positions;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Calls between control nodes. */
public final class PeerApi {
  private PeerApi() {}

  /**
   * Asks the leader for a cut that is at least every cut committed before the call. The leader
   * commits a record first, which proves that it still leads.
   */
  public static final Method<Method.None, Cut> NEWEST_CUT =
      Method.of(45, "newest_cut", Method.None.class, Cut.class);

  /** Asks any current replica of the other data center for its cuts, and waits briefly for one. */
  public static final Method<HomeCutsQuery, HomeCuts> HOME_CUTS =
      Method.of(46, "home_cuts", HomeCutsQuery.class, HomeCuts.class);

  /** Tells the other data center's replicas that this one trails their cuts. It has no answer. */
  public static final Method<Trailing, Method.None> TRAILING =
      Method.of(47, "trailing", Trailing.class, Method.None.class);

  /** Asks any current replica of the other data center whose data it has, and how much. */
  public static final Method<Method.None, Introduction> INTRODUCE =
      Method.of(59, "introduce", Method.None.class, Introduction.class);

  /**
   * One replica's view of its data center.
   *
   * @param isConfirmed whether it has been paired with the caller's side since it started
   * @param positions those of its newest cut
   * @param epochs those of its newest cut
   * @param readsEras always true, for release 0.9.3
   * @param callersEras the caller's side's, as it has them on record
   * @param rowStore that of its newest cut
   * @param earlierRowStore the one that served before that, if it is not row store 0
   * @param views its optional views, if any is enabled
   * @param isUnchecked whether it waits for a witness or an operator to confirm its disks
   * @param stoppedMillis how long ago it saw its data center stop, or 0 if it has not seen that
   * @param callersViews the caller's side's, as it has them on record
   * @param isFollower whether it does not lead, and so may lack the newest records
   * @param countsPeers always true, for release 0.9.3
   */
  public record Introduction(
      Origin origin,
      boolean isConfirmed,
      long[] positions,
      int[] epochs,
      @Nullable Eras eras,
      boolean readsEras,
      @Nullable Eras callersEras,
      int rowStore,
      int earlierRowStore,
      ViewApi.@Nullable States views,
      boolean isUnchecked,
      long stoppedMillis,
      ViewApi.@Nullable States callersViews,
      boolean isFollower,
      boolean countsPeers) {
    /** That of a side which knows none of the caller's views. */
    public Introduction(
        Origin origin,
        boolean isConfirmed,
        long[] positions,
        int[] epochs,
        @Nullable Eras eras,
        boolean readsEras,
        @Nullable Eras callersEras,
        int rowStore,
        int earlierRowStore,
        ViewApi.@Nullable States views,
        boolean isUnchecked,
        long stoppedMillis) {
      this(
          origin,
          isConfirmed,
          positions,
          epochs,
          eras,
          readsEras,
          callersEras,
          rowStore,
          earlierRowStore,
          views,
          isUnchecked,
          stoppedMillis,
          null,
          false,
          true);
    }
  }

  /**
   * About how long a cut of the callee's takes to become readable at the caller's.
   *
   * @param isMoving whether the caller's stores work on, so that slower live batches would help it
   * @param hasReaders whether anyone reads there.
   */
  public record Trailing(long millis, boolean isMoving, boolean hasReaders) {}

  /** Tells the other data center's replicas whether this one has room. It has no answer. */
  public static final Method<Room, Method.None> ROOM =
      Method.of(48, "room", Room.class, Method.None.class);

  /** Why the caller's list store can take no more posts, or empty. */
  public record Room(String noRoom) {}

  /**
   * Asks for the cuts that hold more than this many home events.
   *
   * @param era the callee's newest that the caller has on record, or 0
   * @param unknownStreams of that era, in that record
   */
  public record HomeCutsQuery(long afterEvents, long era, long unknownStreams) {
    public boolean hasAllOf(Eras eras) {
      return era == eras.newest() && unknownStreams == eras.unknownStreams();
    }
  }

  /**
   * Some committed cuts, oldest first.
   *
   * @param eras the callee's, unless the caller has them
   * @param hasServed whether the callee has seen a leader serve since it started. Only release
   *     0.9.3 reads it
   */
  public record HomeCuts(
      List<HomeCut> cuts, long lineage, @Nullable Eras eras, boolean hasServed) {}

  /** A committed cut's position in each partition's home stream. */
  public record HomeCut(long[] positions) {
    public static HomeCut of(long[] cutPositions, Layout layout, Dc home) {
      int first = layout.stream(home, 0);
      return new HomeCut(Arrays.copyOfRange(cutPositions, first, first + layout.partitions()));
    }

    public boolean holds(HomeCut other) {
      return IntStream.range(0, positions.length).allMatch(p -> positions[p] >= other.positions[p]);
    }

    /** The least cut that holds both. */
    public HomeCut join(HomeCut other) {
      return new HomeCut(Positions.max(positions, other.positions));
    }

    /** The first of the even steps to a later cut, each of which has about so many events. */
    public HomeCut stepToward(HomeCut goal, long stepEvents) {
      long steps = Math.max(1, Math.ceilDiv(goal.events() - events(), stepEvents));
      long[] next = positions.clone();
      Arrays.setAll(
          next, p -> positions[p] + Math.ceilDiv(goal.positions[p] - positions[p], steps));
      return new HomeCut(next);
    }

    /** Each cut contains the one before, so this count orders them. */
    public long events() {
      return Arrays.stream(positions).sum();
    }
  }
}
