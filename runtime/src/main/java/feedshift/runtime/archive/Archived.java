package feedshift.runtime.archive;

import feedshift.runtime.DamagedData;
import java.util.concurrent.CompletionException;

/**
 * A read needs the archive, and this thread must not wait for it. Repeat the read on {@link
 * Archive#threads}. Like other data that cannot be used now, it may also just be tried later.
 */
public final class Archived extends DamagedData {
  public Archived(String name) {
    super(name + " is in the archive");
  }

  /** Whether a future failed with this exception. */
  public static boolean isCauseOf(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
        instanceof Archived;
  }
}
