package feedshift.control.move;

import feedshift.control.flow.BackgroundPace;
import java.util.function.DoubleSupplier;

/**
 * How far a move is, in time and through all its stages. It heads for 1 at the end of the {@link
 * TimeLeft}, so it never falls, and slows down when that time grows.
 */
public final class MoveProgress {
  private static final double PERIOD = BackgroundPace.PERIOD.toMillis() / 1e3;

  private boolean isUnderWay;
  private double done;

  /**
   * Takes the time left after a period, which is 0 if nothing is under way.
   *
   * @param modelled the part that is done by the {@link Forecast}, for a move that this leader has
   *     not watched, or that was paused or blocked
   */
  public void endPeriod(double secondsLeft, DoubleSupplier modelled) {
    if (secondsLeft == 0) {
      done = 0;
    } else if (isUnderWay) {
      done += (1 - done) * PERIOD / (secondsLeft + PERIOD);
    } else {
      done = modelled.getAsDouble();
    }
    isUnderWay = secondsLeft > 0;
  }

  public double done() {
    return done;
  }
}
