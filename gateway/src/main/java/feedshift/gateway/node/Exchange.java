package feedshift.gateway.node;

import feedshift.gateway.http.GatewayMetrics;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.http.Response;
import feedshift.runtime.Loop;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way to its answer. Every answer leaves through here, with its session header.
 */
public final class Exchange {
  /** Says of a 503 that it concerns this call, and that the gateway serves others. */
  static final String READY_HEADER = "Feedshift-Ready";

  private final Request request;
  private final GatewayNode node;
  private final Loop loop;
  private final JsonOut scratch;
  private final Consumer<Response> client;
  private final long startNanos;
  private final boolean isRehearsed;
  private Session session;
  private @Nullable Runnable onOver;
  private @Nullable Consumer<Response> diversion;
  private UnaryOperator<Response> filter = UnaryOperator.identity();
  private @Nullable Problem sessionProblem;
  private boolean isSessionUnread;
  private boolean metOutage;
  private boolean isAnswered;
  private GatewayMetrics.Kind kind = GatewayMetrics.Kind.OTHER;

  public Exchange(
      Request request, GatewayNode node, Loop loop, JsonOut scratch, Consumer<Response> client) {
    this.loop = loop;
    this.scratch = scratch;
    this.request = request;
    this.node = node;
    this.client = client;
    startNanos = node.host().nanoTime();
    isRehearsed = node.isRehearsed(request);
    session = new Session(node.layout());
    String token = request.header("feedshift-session");
    if (token != null && !token.isEmpty()) {
      try {
        session = Session.decode(node.layout(), token);
      } catch (Problem garbage) {
        sessionProblem = garbage;
      }
    }
    session.follow(node);
  }

  public Request request() {
    return request;
  }

  /** The loop of the client's connection. */
  public Loop loop() {
    return loop;
  }

  /** Lends the exchange to another loop, whose answer goes to {@code wayBack} to be sent here. */
  public void divert(Consumer<Response> wayBack) {
    diversion = wayBack;
  }

  /** The client's session, or a new one if it sent none or garbage. */
  public Session session() {
    return session;
  }

  /** A read cannot keep its promises to a session that it cannot decode. */
  public void requireValidSession() {
    if (sessionProblem != null) {
      throw sessionProblem;
    }
  }

  /** The answer is to carry no session, since a new one would replace the client's. */
  public void leaveSessionOut() {
    isSessionUnread = true;
  }

  /** Whether an answer has left, or another loop has the exchange. Call on its own loop. */
  public boolean isTakenCareOf() {
    return isAnswered || diversion != null;
  }

  /** Its 503 is not to say that others are served, since readiness does not see this outage. */
  public void noteOutage() {
    metOutage = true;
  }

  public void countAs(GatewayMetrics.Kind kind) {
    this.kind = kind;
  }

  /** Runs the task once the answer is sent, or its stream is closed. */
  public void whenOver(Runnable task) {
    onOver = task;
  }

  /** Has the answer rewritten before it leaves, whichever gateway has made it. */
  public void filterAnswer(UnaryOperator<Response> rewrite) {
    filter = rewrite;
  }

  public void send(Response response) {
    Consumer<Response> wayBack = diversion;
    if (wayBack != null) {
      diversion = null;
      wayBack.accept(response);
      return;
    }
    response = filter.apply(response.written(scratch));
    if (!isSessionUnread) {
      response.with(Session.HEADER, session.encode());
    }
    if (response.status() == 503 && !metOutage && node.isReady()) {
      response.with(READY_HEADER, "true");
    }
    isAnswered = true;
    if (onOver != null && response.stream() != null) {
      response = response.onClose(onOver);
    } else if (onOver != null) {
      onOver.run();
    }
    client.accept(response);
    if (!isRehearsed) {
      long now = node.host().nanoTime();
      node.metrics().answered(request, kind, response.status(), now - startNanos);
      node.recentReads().note(kind, request.uri(), response.status(), now);
    }
  }

  public void fail(Problem problem) {
    send(withRemedy(problem).toResponse());
  }

  /** A 503 also says what ends the outage, if that is known. */
  public Problem withRemedy(Problem problem) {
    String remedy = problem.status() == 503 ? node.remedy() : null;
    return remedy == null ? problem : problem.followedBy(remedy);
  }
}
