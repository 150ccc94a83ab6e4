package feedshift.harness.chaos;

import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Call;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Exports;
import feedshift.harness.history.Fault;
import feedshift.harness.history.FinalReads;
import feedshift.harness.history.Losses;
import feedshift.harness.history.StreamReader;
import feedshift.harness.history.Traffic;
import feedshift.harness.history.Watches;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Drives the seeded traffic at a steady rate, each call on a thread of its own. */
final class Clients {
  private static final int MOST_CALLS_OUT = 1500;
  private static final int FINAL_READERS = 8;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration IDLE = Duration.ofMillis(5);
  private static final Duration BETWEEN_EXPORTS = Duration.ofSeconds(1);
  private static final Duration BETWEEN_STREAM_CALLS = Duration.ofMillis(200);

  private final Recorder recorder;
  private final Traffic traffic;
  private final Exports exports;
  private final StreamReader stream;
  private final Watches watches;

  Clients(Recorder recorder, long seed) {
    this.recorder = recorder;
    traffic = new Traffic(seed, System::currentTimeMillis);
    traffic.sendLaterTypes();
    exports = new Exports(seed);
    watches = new Watches(seed);
    stream = new StreamReader(seed);
  }

  /** Call it before the traffic starts. */
  void readViews() {
    traffic.readViews();
  }

  /** Returns once {@code going} is false and every call is back. */
  void run(int callsPerSecond, BooleanSupplier going) {
    Semaphore room = new Semaphore(MOST_CALLS_OUT);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      while (going.getAsBoolean()) {
        LockSupport.parkNanos(1_000_000_000L / callsPerSecond);
        room.acquireUninterruptibly();
        threads.execute(() -> {
          exchange(() -> Optional.of(traffic.next()), traffic::answered);
          room.release();
        });
      }
    }
  }

  /** Takes one export after another while {@code going} is true. */
  void keepExporting(BooleanSupplier going) {
    while (going.getAsBoolean()) {
      exports.answered(recorder.send(exports.next()));
      Threads.sleep(BETWEEN_EXPORTS);
    }
  }

  /** Reads the stream while {@code going} is true. */
  void keepReadingStream(BooleanSupplier going) {
    while (going.getAsBoolean()) {
      stream.answered(recorder.send(stream.next()));
      Threads.sleep(BETWEEN_STREAM_CALLS);
    }
  }

  /** Watches counters while {@code going} is true. */
  void keepWatching(BooleanSupplier going) {
    while (going.getAsBoolean()) {
      recorder.watch(watches.open(locked(traffic::watchedPath)), watches::answered);
      Threads.sleep(BETWEEN_STREAM_CALLS);
    }
  }

  /** Sends again what a lost data center had acknowledged last. */
  synchronized void repeatAfter(Fault loss) {
    traffic.repeat(Losses.writesToRepeat(recorder.history().exchanges(), loss));
  }

  /** See {@link Traffic#setQuiet}. */
  synchronized void setQuiet(int dc) {
    traffic.setQuiet(dc);
  }

  void resendUnanswered() {
    repeat(
        "some writes were never answered",
        traffic::isEveryWriteAnswered,
        traffic::nextResend,
        traffic::answered);
  }

  void readEverything() {
    FinalReads reads = traffic.finalReads();
    reads.addReadsPastHotSets();
    Runnable reader =
        () ->
            repeat(
                "some final reads were never answered",
                reads::isDone,
                reads::next,
                reads::answered);
    Threads.runAll(Collections.nCopies(FINAL_READERS, reader));
  }

  private void repeat(
      String failure,
      BooleanSupplier done,
      Supplier<Optional<Call>> next,
      Consumer<Exchange> answered) {
    long lastAnswer = System.nanoTime();
    while (!locked(done::getAsBoolean)) {
      if (exchange(next, answered)) {
        lastAnswer = System.nanoTime();
      } else if (System.nanoTime() - lastAnswer > PATIENCE.toNanos()) {
        throw new RunFailed(failure);
      } else {
        Threads.sleep(IDLE);
      }
    }
  }

  /** Makes the next call, if there is one. Returns whether it got an answer. */
  private boolean exchange(Supplier<Optional<Call>> next, Consumer<Exchange> answered) {
    Optional<Call> call = locked(next);
    if (call.isEmpty()) {
      return false;
    }
    Exchange exchange = recorder.send(call.get());
    synchronized (this) {
      answered.accept(exchange);
    }
    return !exchange.reply().isUnknown();
  }

  private synchronized <T> T locked(Supplier<T> action) {
    return action.get();
  }
}
