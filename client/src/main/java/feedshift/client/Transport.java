package feedshift.client;

import feedshift.client.balance.Balancer.Traffic;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Sends a request until some gateway gives a final answer. That is safe for every call, since an
 * event's identity is saved only once.
 */
final class Transport {
  static final String SESSION_HEADER = "Feedshift-Session";

  private static final String EVENTS_PATH = "/v1/events";
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 2000;

  /** How long a gateway may search the log for a stream's next event. */
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(10);

  /**
   * A final answer, and how many events its request held.
   *
   * @param savedEarlier how many events the refused attempts before it said that they had saved
   */
  record Outcome(Answer answer, int events, int savedEarlier) {}

  /** What a write does about an answer that {@link Answer#needsArchive}. */
  enum IfArchiveIsDown {
    TRY_ANYWHERE,
    /** A batcher's request holds many users, who would miss their own writes if it went abroad. */
    STAY_NEAR,
    RETURN
  }

  /** How a read asks one gateway. */
  private interface Getter {
    Attempt get(URI gateway, HttpRequest.Builder request, String path) throws InterruptedException;
  }

  private final HttpClient http;
  private final Gateways gateways;
  private final Checks checks;
  private final String token;
  private final Duration attemptTimeout;
  private final Duration retryFor;
  private final WriteSize size;
  private final RefusedTokens refused = new RefusedTokens();
  private final Streamed streamed = new Streamed();

  Transport(
      HttpClient http,
      Gateways gateways,
      String token,
      Duration attemptTimeout,
      Duration retryFor) {
    this.http = http;
    this.gateways = gateways;
    this.token = token;
    this.attemptTimeout = attemptTimeout;
    this.retryFor = retryFor;
    checks = new Checks(http, gateways);
    size = new WriteSize(attemptTimeout);
  }

  RefusedTokens refused() {
    return refused;
  }

  Answer read(String path, String session) {
    Answer answer = read(path, streamed.joinedTo(session), this::get);
    if (answer.status() == 409) {
      streamed.forget();
    }
    return answer;
  }

  /** A read of the stream. It may wait, so it is neither hedged nor held against its gateway. */
  Answer poll(String path, Duration wait) {
    Duration timeout = attemptTimeout.plus(wait).plus(LONGEST_SEARCH);
    long beganNanos = System.nanoTime();
    Answer answer =
        read(
            path,
            "",
            (gateway, request, target) ->
                begin(gateway, request, target, timeout, HttpResponse.BodyHandlers.ofByteArray()));
    streamed.note(answer, beganNanos);
    return answer;
  }

  /**
   * A read of server-sent events. It returns with the head. Each attempt gets its own receiver of
   * the body, for which it says whether its gateway is abroad.
   */
  Answer open(String path, String session, Function<Boolean, OpenEvents> receivers) {
    return read(
        path,
        session,
        (gateway, request, target) -> {
          OpenEvents events = receivers.apply(!gateways.isNearest(gateway));
          return begin(
              gateway,
              request.setHeader("Accept", "text/event-stream"),
              target,
              attemptTimeout,
              head ->
                  head.statusCode() == 200
                      ? events.asBody()
                      : HttpResponse.BodySubscribers.ofByteArray());
        });
  }

  /** It does not wait, so a gateway's return shows only in a later call. */
  boolean hasReadyGatewayNear() {
    return checks.isAnyKnownToBeReady(gateways.nearest());
  }

  private Answer read(String path, String session, Getter getter) {
    return send(path, List.of(), SESSION_HEADER, session, IfArchiveIsDown.TRY_ANYWHERE, getter)
        .answer();
  }

  /** Sends the first of the events, and as many more as fit. An empty header is left out. */
  Outcome writeFirst(List<Event> events, String header, String value) {
    return writeFirst(events, header, value, IfArchiveIsDown.TRY_ANYWHERE);
  }

  Outcome writeFirst(List<Event> events, String header, String value, IfArchiveIsDown ifDown) {
    if (WriteSize.isOversized(events.get(0))) {
      return new Outcome(Answer.oversized(events.get(0).json().length), 1, 0);
    }
    int savedEarlier = 0;
    Outcome outcome;
    do {
      outcome = send(EVENTS_PATH, events, header, value, ifDown, this::get);
      savedEarlier += outcome.savedEarlier();
    } while (outcome.answer().status() == 413 && outcome.events() > 1);
    return new Outcome(outcome.answer(), outcome.events(), savedEarlier);
  }

  /** A GET, or a POST if there are events. */
  private Outcome send(
      String path,
      List<Event> events,
      String header,
      String value,
      IfArchiveIsDown ifDown,
      Getter getter) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + token);
    if (!value.isEmpty()) {
      request.header(header, value);
    }
    if (!events.isEmpty()) {
      request.header("Content-Type", "application/x-ndjson");
    }
    try {
      return retry(request, path, events, ifDown, getter);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for a gateway");
    }
  }

  private Outcome retry(
      HttpRequest.Builder request,
      String path,
      List<Event> events,
      IfArchiveIsDown ifDown,
      Getter getter)
      throws InterruptedException {
    boolean isRead = events.isEmpty();
    int savedEarlier = 0;
    long start = System.nanoTime();
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      List<String> troubles = new ArrayList<>();
      long waitMillis = pause;
      int untrusted = 0;
      checks.beginDue();
      Round round = new Round(gateways, checks, isRead ? Traffic.READS : Traffic.WRITES);
      for (URI gateway = round.next(); gateway != null; gateway = round.next()) {
        try {
          List<Event> sent = events.subList(0, size.fitting(events));
          Attempt read = isRead ? getter.get(gateway, request, path) : null;
          Answer answer = read != null ? read.await() : post(gateway, request, sent);
          if (answer.isFinal() || (ifDown == IfArchiveIsDown.RETURN && answer.needsArchive())) {
            gateways.answered(read != null ? read.gateway() : gateway);
            return new Outcome(answer, sent.size(), savedEarlier);
          }
          savedEarlier += answer.savedAnyway();
          troubles.add(gateway + ": " + answer.refusal().getMessage());
          waitMillis = Math.max(waitMillis, answer.retryAfter().toMillis());
          if (answer.status() == 429) {
            break; // the cluster asks for less load, and another gateway would only add to it
          }
          if (ifDown == IfArchiveIsDown.STAY_NEAR && answer.needsArchive()) {
            round.stayNear();
          }
          if (answer.isFromReadyGateway()) {
            gateways.answered(gateway);
            round.refusedBy(gateway);
            // The other side may lack the reader's own writes, unless its session or its position
            // in the stream asks for that side.
            if (isRead
                && gateways.isNearest(gateway)
                && !List.of(SESSION_HEADER, "after").contains(answer.refusal().field())) {
              round.stayNear();
            }
            continue;
          }
        } catch (ExecutionException e) {
          troubles.add(gateway + ": " + e.getCause());
          untrusted += isAboutCertificate(e) ? 1 : 0;
        } catch (TimeoutException e) {
          troubles.add(gateway + ": no answer in " + attemptTimeout.toMillis() + " ms");
        }
        gateways.failed(gateway);
      }
      // Waiting does not mend a certificate, but one bad gateway must not hide the others.
      if (untrusted == round.size()) {
        throw new UnavailableException(
            "no gateway's certificate is trusted; give the builder an httpClient that trusts the"
                + " cluster's authority, or renew the certificate ("
                + String.join("; ", troubles)
                + ")");
      }
      if (Duration.ofNanos(System.nanoTime() - start).plusMillis(waitMillis).compareTo(retryFor)
          > 0) {
        throw new UnavailableException(
            "no gateway could answer (" + String.join("; ", troubles) + ")");
      }
      Thread.sleep(waitMillis + ThreadLocalRandom.current().nextLong(pause));
    }
  }

  private static boolean isAboutCertificate(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(CertificateException.class::isInstance);
  }

  /**
   * Asks the gateway, and a second one too if it is late. Gives the second's attempt only if that
   * settles the read first. The loser runs to its end, since cancelling it would close its
   * connection.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // the attempts' outcomes have any failure
  private Attempt get(URI gateway, HttpRequest.Builder request, String path)
      throws InterruptedException {
    BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
    Attempt first = beginRead(gateway, request, path);
    first.outcome().whenComplete((answer, failure) -> ended.add(first));
    Attempt prompt = ended.poll(gateways.hedgeDelayNanos(), TimeUnit.NANOSECONDS);
    if (prompt != null) {
      return prompt;
    }
    gateways
        .hedgeFor(gateway)
        .ifPresent(other -> {
          Attempt second = beginRead(other, request, path);
          second
              .outcome()
              .thenAccept(answer -> {
                if (answer.holdsForEveryGateway()) {
                  ended.add(second);
                }
              });
        });
    return ended.take();
  }

  /** The gateway is judged by the read even if its caller has left with another's answer. */
  private Attempt beginRead(URI gateway, HttpRequest.Builder request, String path) {
    // The app's clock stamps its posts, so it keeps refreshes whole if all the cluster's are fast.
    request.setHeader("Feedshift-Time", Long.toString(System.currentTimeMillis()));
    Attempt attempt = begin(gateway, request, path);
    IntConsumer ended = gateways.readBegan(gateway);
    return new Attempt(
        gateway,
        attempt
            .outcome()
            .whenComplete((answer, failure) ->
                ended.accept(failure == null ? answer.status() : Gateways.NO_ANSWER)));
  }

  private Answer post(URI gateway, HttpRequest.Builder request, List<Event> events)
      throws ExecutionException, InterruptedException, TimeoutException {
    byte[] lines = lines(events);
    long start = System.nanoTime();
    try {
      Answer answer =
          begin(gateway, request.POST(HttpRequest.BodyPublishers.ofByteArray(lines)), EVENTS_PATH)
              .await();
      // A refusal can come before the body has arrived, so it says nothing about the link.
      if (answer.status() == 200) {
        size.saved(lines.length, Duration.ofNanos(System.nanoTime() - start));
      } else if (answer.status() == 413 && events.size() > 1) {
        size.wasTooLarge(lines.length);
      } else if (answer.status() == 408) {
        size.timedOut(lines.length);
      }
      return answer;
    } catch (TimeoutException e) {
      size.timedOut(lines.length);
      throw e;
    }
  }

  private static byte[] lines(List<Event> events) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (Event event : events) {
      body.writeBytes(event.json());
      body.write('\n');
    }
    return body.toByteArray();
  }

  private Attempt begin(URI gateway, HttpRequest.Builder request, String path) {
    return begin(gateway, request, path, attemptTimeout, HttpResponse.BodyHandlers.ofByteArray());
  }

  private Attempt begin(
      URI gateway,
      HttpRequest.Builder request,
      String path,
      Duration timeout,
      HttpResponse.BodyHandler<byte[]> body) {
    return Attempt.begin(
        http, gateways, gateway, request.uri(Attempt.locate(gateway, path)).build(), timeout, body);
  }
}
