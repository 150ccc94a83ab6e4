package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.awaitility.Awaitility;
import tools.jackson.databind.node.ObjectNode;

/**
 * One user who keeps checking in, and reads the exact count back after each time. Like an app, it
 * goes on to the next gateway when one refuses or is down.
 */
final class SteadyApp implements AutoCloseable {
  private final long user = Events.newId();
  private final List<Gateway> gateways;
  private final AtomicInteger saved = new AtomicInteger();
  private final CompletableFuture<Void> running;
  private volatile boolean isClosing;
  private String session = "";
  private int turn;

  SteadyApp(List<Gateway> gateways) {
    this.gateways = gateways;
    running = CompletableFuture.runAsync(this::run, task -> Thread.ofPlatform().start(task));
  }

  int saved() {
    return saved.get();
  }

  private void run() {
    while (!isClosing) {
      ObjectNode checkin = Events.checkin(user);
      session = call(gateway -> gateway.write(List.of(checkin))).is(200).session();
      int expected = saved.incrementAndGet();
      Answer counters = call(gateway -> gateway.get("/v1/users/" + user + "/counters"));
      assertThat(counters.ok().path("checkins").asInt()).isEqualTo(expected);
    }
  }

  private Answer call(Function<Gateway, Answer> request) {
    return Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsMatching(failure -> failure.getCause() instanceof IOException)
        .until(
            () -> {
              Gateway gateway = gateways.get(turn++ % gateways.size());
              return request.apply(session.isEmpty() ? gateway : gateway.withSession(session));
            },
            answer -> answer.status() != 429 && answer.status() != 503);
  }

  /** Fails if any answer was wrong. */
  @Override
  public void close() {
    isClosing = true;
    running.join();
  }
}
