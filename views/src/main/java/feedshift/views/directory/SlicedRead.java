package feedshift.views.directory;

import org.jspecify.annotations.Nullable;

/**
 * A read whose work depends on how much one author has written. It goes on from slice to slice, so
 * it holds neither a thread nor a snapshot for long. One thread uses it at a time.
 */
public abstract class SlicedRead<T> {
  private @Nullable Spread spread;

  /**
   * Does about so much {@link PostDirectory#work}, and returns the result, or null if there is more
   * to do. After a failure it cannot go on.
   */
  public final @Nullable T next(PostDirectory directory, long work) {
    // A directory that was rebuilt meanwhile may have its posts in other columns.
    if (!directory.spread.equals(spread)) {
      spread = directory.spread;
      restart();
    }
    return goOn(directory, directory.work() + work);
  }

  abstract void restart();

  /** Stops once the directory's work has passed the limit. */
  abstract @Nullable T goOn(PostDirectory directory, long limit);
}
