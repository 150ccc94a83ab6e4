package feedshift.gateway.token;

import feedshift.core.api.Eras;
import feedshift.core.config.Dc;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For each home, one of its {@link Eras} in which it held a session's positions in its streams. A
 * stamp is twice the era, plus 1 if that is an era of the west. 0 says that it is not known.
 *
 * <p>A gateway that knows no era of the home names one of its own side, as release 0.9.3 always
 * did.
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

  /** Whether any of a home's positions is known to be lost. All other streams have 0. */
  public boolean showLoss(
      Dc home, Supplier<long[]> positions, Function<Dc, @Nullable Eras> erasOf) {
    long stamp = of(home);
    Eras eras = stamp == NONE ? null : erasOf.apply(holder(stamp));
    return eras != null && stamp / 2 < eras.newest() && eras.haveLost(stamp / 2, positions.get());
  }

  /** Names the earliest era that will do, so that disks from before a later one spoil nothing. */
  public void backdate(Dc home, long[] positions, @Nullable Eras ofHome) {
    if (ofHome != null && isBy(home, home)) {
      set(home, stamp(home, ofHome.firstToHold(of(home) / 2, positions)));
    }
  }

  /** Whether each stamp names an era of its own home, as a token of version 4 needs. */
  public boolean areOfHomes() {
    return !isBy(Dc.WEST, Dc.EAST) && !isBy(Dc.EAST, Dc.WEST);
  }

  /** Version 4 has the eras alone, and version 3 the stamps. */
  public void write(int version, ByteWriter out) {
    int shift = version >= 4 ? 1 : 0;
    long east = byHome[0] >> shift;
    out.putVarLong(east).putSignedVarLong((byHome[1] >> shift) - east);
  }

  public void read(int version, ByteReader in) {
    byHome[0] = TokenFormat.natural(in);
    byHome[1] = byHome[0] + in.getSignedVarLong();
    for (Dc home : SIDES) {
      if (of(home) < 0 || (version >= 4 && of(home) > Long.MAX_VALUE / 2)) {
        throw new DamagedData("an era out of range");
      }
      set(home, version >= 4 ? stamp(home, of(home)) : of(home));
    }
  }

  private static Dc holder(long stamp) {
    return SIDES[(int) (stamp & 1)];
  }
}
