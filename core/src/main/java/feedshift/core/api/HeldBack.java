package feedshift.core.api;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.stream.IntStream;

/**
 * What the survivor's log holds of an abandoned data center. Events beyond the last cut of that
 * side are held back, since earlier ones may never have arrived.
 *
 * @param mirrored for each partition, how many of that side's events the log has
 * @param events how many of them control's visible cut lacks
 */
public record HeldBack(long[] mirrored, long events) {
  public static HeldBack of(long[] mirrored, Cut visible, Layout layout, Dc gone) {
    return new HeldBack(
        mirrored,
        IntStream.range(0, mirrored.length)
            .mapToLong(p -> Math.max(0, mirrored[p] - visible.positions()[layout.stream(gone, p)]))
            .sum());
  }
}
