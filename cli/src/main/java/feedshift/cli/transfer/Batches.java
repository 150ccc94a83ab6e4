package feedshift.cli.transfer;

import java.io.IOException;
import java.util.List;

/** An import's events, in batches that each fit a request. */
interface Batches {
  /** The next batch, which is empty at the end. */
  List<InputEvent> next() throws IOException;

  /**
   * Ends the input early, so that {@link #next} waits for no pipe any more. Thread-safe.
   *
   * @param drains whether to take what a pipe's writer has written so far
   */
  default void stop(boolean drains) {}
}
