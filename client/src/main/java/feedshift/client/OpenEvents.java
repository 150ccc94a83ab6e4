package feedshift.client;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An open answer of server-sent events. It reads them as they come and keeps only the newest, since
 * the sockets would hold hours of old ones for a slow app. Thread-safe.
 */
final class OpenEvents implements Flow.Subscriber<String> {
  /** A gateway sends a heartbeat every 15 seconds. */
  private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(25).toNanos();

  /** An answer's last event is recent enough for so long after its end. */
  private static final long AFTERLIFE_NANOS = Duration.ofSeconds(1).toNanos();

  record Sent(String id, String data) {}

  final boolean isAbroad;

  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private @Nullable Sent newest;
  private String id = "";
  private String data = "";
  private long endNanos = System.nanoTime() + LONGEST_SILENCE_NANOS;
  private boolean hasEnded;

  OpenEvents(boolean isAbroad) {
    this.isAbroad = isAbroad;
  }

  /** Takes the body, and lets its request end at once with an empty one. */
  HttpResponse.BodySubscriber<byte[]> asBody() {
    var parser = HttpResponse.BodySubscribers.fromLineSubscriber(this);
    return new HttpResponse.BodySubscriber<>() {
      @Override
      public CompletionStage<byte[]> getBody() {
        return CompletableFuture.completedFuture(new byte[0]);
      }

      @Override
      public void onSubscribe(Flow.Subscription source) {
        parser.onSubscribe(source);
      }

      @Override
      public void onNext(List<ByteBuffer> bytes) {
        parser.onNext(bytes);
      }

      @Override
      public void onError(Throwable failure) {
        parser.onError(failure);
      }

      @Override
      public void onComplete() {
        parser.onComplete();
      }
    };
  }

  /** The newest event that has not been taken, if one comes in time and before the end. */
  synchronized @Nullable Sent take(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (newest == null && !isOver() && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
    Sent taken = newest;
    newest = null;
    return taken;
  }

  /** Whether the answer has been over for so long that its last event is no longer recent. */
  synchronized boolean isLongOver() {
    return System.nanoTime() - endNanos > AFTERLIFE_NANOS;
  }

  /** Whether no event waits, and the answer has ended, broken off or stayed silent for too long. */
  synchronized boolean isOver() {
    return newest == null && (hasEnded || System.nanoTime() - endNanos > 0);
  }

  void close() {
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
    onComplete();
  }

  @Override
  public void onSubscribe(Flow.Subscription source) {
    subscription.complete(source);
    source.request(Long.MAX_VALUE);
  }

  /** An event counts only with the blank line after it, since an answer may break off anywhere. */
  @Override
  public synchronized void onNext(String line) {
    endNanos = System.nanoTime() + LONGEST_SILENCE_NANOS;
    if (line.startsWith("data: ")) {
      data = line.substring("data: ".length());
    } else if (line.startsWith("id: ")) {
      id = line.substring("id: ".length());
    } else if (line.isEmpty() && !data.isEmpty()) {
      newest = new Sent(id, data);
      data = "";
      notifyAll();
    }
  }

  @Override
  public void onError(Throwable failure) {
    onComplete();
  }

  @Override
  public synchronized void onComplete() {
    if (!hasEnded) {
      hasEnded = true;
      endNanos = System.nanoTime();
      notifyAll();
    }
  }
}
