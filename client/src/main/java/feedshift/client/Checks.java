package feedshift.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks the nearest gateways that get no requests whether they want them again. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // a check's outcome goes to the gateways' record
final class Checks {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** How long calls wait to hear that a gateway is ready, before they leave their data center. */
  private static final long PATIENCE = Duration.ofMillis(500).toNanos();

  /** One question to a gateway's {@code /readyz}, which all calls share while it is open. */
  private static final class Probe {
    final long beganAt = System.nanoTime();
    boolean isAwaited;
    boolean isOpen = true;
    boolean metSilence;

    long age() {
      return System.nanoTime() - beganAt;
    }

    long patienceLeft() {
      return isOpen && isAwaited ? PATIENCE - age() : 0;
    }
  }

  private final HttpClient http;
  private final Gateways gateways;
  private final Map<URI, Probe> probes = new HashMap<>();

  Checks(HttpClient http, Gateways gateways) {
    this.http = http;
    this.gateways = gateways;
  }

  /** Begins the checks that are due, and waits for none. */
  void beginDue() {
    gateways.dueACheck().forEach(gateway -> ask(gateway, "/healthz"));
    gateways.dueBack().forEach(this::probe);
  }

  /** One of the gateways that has answered since it failed, or that says now that it is ready. */
  synchronized Optional<URI> readyAmong(List<URI> candidates) throws InterruptedException {
    // A shun can run out while the call waits for the next silent gateway.
    candidates.forEach(gateways::renewShun);
    List<Probe> asked = candidates.stream().filter(gateways::isShunned).map(this::probe).toList();
    while (true) {
      Optional<URI> ready = candidates.stream().filter(it -> !gateways.isShunned(it)).findFirst();
      long left = asked.stream().mapToLong(Probe::patienceLeft).max().orElse(0);
      if (ready.isPresent() || left <= 0) {
        return ready;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  /** Whether one has answered since it failed. It asks the others, at most twice a second. */
  synchronized boolean isAnyKnownToBeReady(List<URI> candidates) {
    candidates.forEach(gateways::renewShun);
    for (URI gateway : candidates) {
      Probe last = probes.get(gateway);
      if (gateways.isShunned(gateway) && (last == null || last.age() > PATIENCE)) {
        probe(gateway);
      }
    }
    return !candidates.stream().allMatch(gateways::isShunned);
  }

  private synchronized Probe probe(URI gateway) {
    Probe last = probes.get(gateway);
    if (last != null && last.isOpen) {
      return last;
    }
    Probe probe = new Probe();
    // Otherwise a data center that has gone silent would slow the calls to the other one.
    probe.isAwaited = last == null || !last.metSilence || last.age() > 2 * TIMEOUT.toNanos();
    ask(gateway, "/readyz")
        .whenComplete((answer, failure) ->
            ended(gateway, probe, failure == null ? answer.status() : Gateways.NO_ANSWER));
    probes.put(gateway, probe);
    return probe;
  }

  private synchronized void ended(URI gateway, Probe probe, int status) {
    if (status == 200) {
      gateways.answered(gateway);
    } else if (probe.age() > PATIENCE) {
      probe.metSilence = true;
      gateways.failed(gateway);
    }
    probe.isOpen = false;
    notifyAll();
  }

  private CompletableFuture<Answer> ask(URI gateway, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(Attempt.locate(gateway, path))
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    return Attempt.begin(http, gateways, gateway, request, TIMEOUT).outcome();
  }
}
