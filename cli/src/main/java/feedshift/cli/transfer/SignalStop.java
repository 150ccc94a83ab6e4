package feedshift.cli.transfer;

import feedshift.cli.console.Failure;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Lets an import from a pipe save what it has read before a signal ends the process. The pipe's
 * writer may have taken those lines for delivered.
 */
final class SignalStop {
  interface Work {
    void run() throws IOException, InterruptedException;
  }

  private final Batches input;
  private final CountDownLatch done = new CountDownLatch(1);
  private volatile @Nullable Exception failure;

  private SignalStop(Batches input) {
    this.input = input;
  }

  /** A signal stops the input, and the process then ends only after the work has. */
  static void guard(Batches input, Work work) throws IOException, InterruptedException {
    SignalStop stop = new SignalStop(input);
    Thread hook = new Thread(stop::onSignal, "stop");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      work.run();
    } catch (IOException | RuntimeException e) {
      stop.failure = e;
      throw e;
    } finally {
      stop.done.countDown();
      try {
        Runtime.getRuntime().removeShutdownHook(hook);
      } catch (IllegalStateException _) {
        // The hook is running. It reports the outcome, since the process ends when it does.
        Thread.currentThread().join();
      }
    }
  }

  /** Without a failure the exit code stays the signal's, since the input may have had more. */
  private void onSignal() {
    try {
      input.stop(true);
      done.await();
    } catch (InterruptedException e) {
      failure = e;
    }
    Exception failed = failure;
    if (failed != null) {
      System.err.println("feedshift: " + failed.getMessage());
      Runtime.getRuntime().halt(failed instanceof Failure f ? f.exitCode() : Failure.FAILED);
    }
  }
}
