package feedshift.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;

/** One request to one gateway. It ends by itself, whether or not anybody waits for it. */
record Attempt(URI gateway, CompletableFuture<Answer> outcome) {
  static Attempt begin(
      HttpClient http, Gateways gateways, URI gateway, HttpRequest request, Duration timeout) {
    return begin(
        http, gateways, gateway, request, timeout, HttpResponse.BodyHandlers.ofByteArray());
  }

  /** The request's own timeout would cover only the headers, and not a body that stalls. */
  static Attempt begin(
      HttpClient http,
      Gateways gateways,
      URI gateway,
      HttpRequest request,
      Duration timeout,
      HttpResponse.BodyHandler<byte[]> body) {
    CompletableFuture<HttpResponse<byte[]>> pending =
        OwnThreads.call(() -> http.send(request, body), timeout);
    gateways.requestBegan(gateway);
    CompletableFuture<Answer> outcome =
        pending
            .thenApply(response -> {
              gateways.heard(gateway, response.headers());
              return new Answer(response.statusCode(), response.headers(), response.body());
            })
            .whenComplete((answer, failure) -> gateways.requestEnded(gateway));
    return new Attempt(gateway, outcome);
  }

  /** A gateway behind a proxy may have a path of its own. */
  static URI locate(URI gateway, String path) {
    return gateway.resolve(gateway.getRawPath().replaceFirst("/+$", "") + path);
  }

  /**
   * It waits on a queue. A thread of the common pool that waits on a future runs the app's other
   * tasks meanwhile, inside every lock that it holds.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // the outcome has any failure
  Answer await() throws ExecutionException, InterruptedException, TimeoutException {
    BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
    outcome.whenComplete((answer, failure) -> ended.add(this));
    try {
      return ended.take().outcome.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TimeoutException timeout) {
        throw timeout;
      }
      throw e;
    }
  }
}
