package feedshift.client;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The lines of an answer that stays open. The JDK's own stream of lines has no timeout. */
final class OpenLines implements Flow.Subscriber<String> {
  private final BlockingQueue<Optional<String>> lines = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();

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

  /** The next line, unless the answer has ended or stays silent for so long. */
  Optional<String> next(Duration patience) throws InterruptedException {
    var unused = subscription.thenAccept(source -> source.request(1));
    Optional<String> line = lines.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
    return line == null ? Optional.empty() : line;
  }

  void close() {
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
    onComplete();
  }

  @Override
  public void onSubscribe(Flow.Subscription source) {
    subscription.complete(source);
  }

  @Override
  public void onNext(String line) {
    lines.add(Optional.of(line));
  }

  @Override
  public void onError(Throwable failure) {
    onComplete();
  }

  @Override
  public void onComplete() {
    lines.add(Optional.empty());
  }
}
