package feedshift.core.api;

import feedshift.runtime.Method;
import java.util.List;

/** Calls that keep the gateways' hot sets current. */
public final class HotSetApi {
  /** The most cuts in one answer. A caller that lacks more gets only the newest. */
  public static final int MOST_CUTS = 64;

  private HotSetApi() {}

  /**
   * Asks control's leader for the cuts that it has committed, whether or not they are visible yet.
   * It waits briefly if there is no new one.
   */
  public static final Method<CutsQuery, Cuts> CUTS =
      Method.of(140, "cuts", CutsQuery.class, Cuts.class);

  /**
   * Asks for the cuts after one.
   *
   * @param known the number of the caller's newest cut, or -1
   * @param lineage see {@link DcState#requireLineage}
   */
  public record CutsQuery(long known, long lineage) {}

  /**
   * Consecutive cuts up to the newest, oldest first, and the data center's newest era.
   *
   * @param soundCuts how many of control's newest cuts were made after the last mismatch had been
   *     settled
   */
  public record Cuts(List<Cut> cuts, long era, long soundCuts) {}

  /** Asks another gateway what its hot set could give. One that has none refuses. */
  public static final Method<Method.None, SetState> STATE =
      Method.of(142, "hot_set_state", Method.None.class, SetState.class);

  /**
   * What a set has.
   *
   * @param hasAllKeys whether its filter is complete, or will be once it has caught up
   * @param mayReplay whether it would replay the whole log, if no set had all keys
   */
  public record SetState(
      long era, boolean hasAllKeys, boolean isWarming, boolean mayReplay, long items) {}

  /** Asks another gateway for the next part of its hot set. */
  public static final Method<CopyQuery, CopyPart> COPY =
      Method.of(141, "copy_hot_set", CopyQuery.class, CopyPart.class);

  /**
   * Names a part.
   *
   * @param cut the cut whose values the part is to have
   * @param firstCut the number of the cut from which the caller has followed the log
   * @param needsFilter whether only a set whose filter is complete may answer
   */
  public record CopyQuery(
      long lineage, long era, Cut cut, long firstCut, boolean needsFilter, CopyPlace from) {}

  /**
   * How far a copy has got.
   *
   * @param source a random number that the answering set draws whenever it is emptied, or 0 at the
   *     start
   */
  public record CopyPlace(long source, long filterWord, long position) {
    public static final CopyPlace START = new CopyPlace(0, 0, 0);
  }

  /**
   * A part of the filter or, once that has been sent, some items.
   *
   * @param filterWords the size of the whole filter, or 0 if it is incomplete and is not sent
   */
  public record CopyPart(
      long filterWords, long[] filter, byte[] items, CopyPlace next, boolean isLast) {}
}
