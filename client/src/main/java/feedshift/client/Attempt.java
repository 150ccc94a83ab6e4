package feedshift.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One request to one gateway. It ends by itself, whether or not anybody waits for it. */
record Attempt(URI gateway, CompletableFuture<Answer> outcome) {
  /** The request's own timeout would cover only the headers, and not a body that stalls. */
  static Attempt begin(
      HttpClient http,
      Gateways gateways,
      URI gateway,
      HttpRequest request,
      Duration timeout,
      HttpResponse.BodyHandler<byte[]> body) {
    var pending = http.sendAsync(request, body);
    gateways.requestBegan(gateway);
    CompletableFuture<Answer> outcome =
        pending
            .thenApply(response -> {
              gateways.heard(gateway, response.headers());
              return new Answer(response.statusCode(), response.headers(), response.body());
            })
            .orTimeout(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
            .whenComplete((answer, failure) -> {
              gateways.requestEnded(gateway);
              pending.cancel(true);
            });
    return new Attempt(gateway, outcome);
  }

  Answer await() throws ExecutionException, InterruptedException, TimeoutException {
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TimeoutException timeout) {
        throw timeout;
      }
      throw e;
    }
  }
}
