package feedshift.gateway.token;

import feedshift.core.api.Eras;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each home, which data center held a session's positions in its streams, and in which of its
 * {@link Eras}. A stamp is twice the era, plus 1 for the west. 0 says that it is not known.
 */
public final class EraStamps {
  public static final long NONE = 0;

  /** A question about an era of a data center. */
  public interface Test {
    boolean holds(Dc holder, long era);
  }

  private static final Dc[] SIDES = Dc.values();

  private final long[] byHome = new long[SIDES.length];

  public static long stamp(Dc holder, long era) {
    return era == 0 ? NONE : 2 * era + holder.ordinal();
  }

  public long of(Dc home) {
    return byHome[home.ordinal()];
  }

  public boolean isEmpty() {
    return byHome[0] == NONE && byHome[1] == NONE;
  }

  public void clear() {
    Arrays.fill(byHome, NONE);
  }

  public void set(Dc home, long stamp) {
    byHome[home.ordinal()] = stamp;
  }

  /** Stamps a mix of the positions so far with further ones, which have that stamp. */
  public void add(Dc home, long stamp) {
    long own = of(home);
    boolean haveOneHolder = own != NONE && stamp != NONE && holder(own) == holder(stamp);
    set(home, haveOneHolder ? Math.max(own, stamp) : NONE);
  }

  /** Whether {@link #add} would lose two stamps, since they are of different data centers. */
  public boolean clash(Dc home, long stamp) {
    return of(home) != NONE && stamp != NONE && holder(of(home)) != holder(stamp);
  }

  /** Whether that data center stamped the positions with that home. */
  public boolean isBy(Dc holder, Dc home) {
    return of(home) != NONE && holder(of(home)) == holder;
  }

  /** Whether a stamp is of an earlier era of that data center. */
  public boolean predate(Dc holder, long era) {
    return any((side, own) -> side == holder && own < era);
  }

  public boolean any(Test test) {
    for (long stamp : byHome) {
      if (stamp != NONE && test.holds(holder(stamp), stamp / 2)) {
        return true;
      }
    }
    return false;
  }

  /** Whether any of a home's positions, which are given by partition, is known to be lost. */
  public boolean showLoss(
      Dc home, Layout layout, IntToLongFunction positions, Function<Dc, @Nullable Eras> erasOf) {
    long stamp = of(home);
    Eras eras = stamp == NONE ? null : erasOf.apply(holder(stamp));
    return eras != null
        && stamp / 2 < eras.newest()
        && IntStream.range(0, layout.partitions())
            .anyMatch(
                p -> eras.haveLost(stamp / 2, layout.stream(home, p), positions.applyAsLong(p)));
  }

  /** Whether only a mirror has lost any of those positions. */
  public boolean showLossOfMirrorOnly(
      Dc home, Layout layout, IntToLongFunction positions, Function<Dc, @Nullable Eras> erasOf) {
    if (!isBy(home.other(), home) || !showLoss(home, layout, positions, erasOf)) {
      return false;
    }
    long era = of(home) / 2;
    Eras mirrors = erasOf.apply(home.other());
    Eras homes = erasOf.apply(home);
    if (mirrors == null || homes == null) {
      return false;
    }
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int stream = layout.stream(home, partition);
      long position = positions.applyAsLong(partition);
      if (!mirrors.isKeptAtHome(era, stream, position, homes, layout.streams())) {
        return false;
      }
    }
    return true;
  }

  public void write(ByteWriter out) {
    out.putVarLong(byHome[0]).putSignedVarLong(byHome[1] - byHome[0]);
  }

  public void read(ByteReader in) {
    byHome[0] = TokenFormat.natural(in);
    byHome[1] = byHome[0] + in.getSignedVarLong();
    if (byHome[1] < 0) {
      throw new DamagedData("a negative era");
    }
  }

  private static Dc holder(long stamp) {
    return SIDES[(int) (stamp & 1)];
  }
}
