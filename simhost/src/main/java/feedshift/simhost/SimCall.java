package feedshift.simhost;

import feedshift.runtime.Bytes;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request's way to a handler, and its outcome's way back. */
final class SimCall<Q, R> {
  private final SimWorld world;
  private final SimConnection connection;
  private final Method<Q, R> method;
  private final long id;
  private Loop.@Nullable Reply<R> reply;
  private Loop.@Nullable Timer timeout;
  private @Nullable SimHost server;

  SimCall(
      SimWorld world,
      SimConnection connection,
      Method<Q, R> method,
      Loop.@Nullable Reply<R> reply) {
    this.world = world;
    this.connection = connection;
    this.method = method;
    this.reply = reply;
    id = connection.nextCallId();
  }

  void expireAfter(Loop loop, Duration limit) {
    timeout = loop.schedule(limit, this::timeOut);
  }

  /** For a transfer. */
  void expireWithoutProgress(Loop loop, Duration patience) {
    timeout = loop.schedule(patience, () -> extend(loop, patience, connection.lastCallId()));
  }

  private void extend(Loop loop, Duration patience, long horizon) {
    long left = connection.progress().nanosLeft(horizon, patience.toNanos(), world.nanoTime());
    if (left > 0) {
      timeout = loop.schedule(Duration.ofNanos(left), () -> extend(loop, patience, horizon));
    } else {
      timeOut();
    }
  }

  void start(Q request) {
    byte[] bytes = traced(method.request().encode(request));
    if (!connection.canSend()
        || world.loss().loses(connection.callerNode(), connection.target(), method.name())) {
      return;
    }
    world.tap().sent(connection.callerNode(), connection.target(), method.name(), bytes.length);
    SimHost target = world.hostAt(connection.caller(), connection.target());
    if (target == null
        || connection.caller().whyNotToCall(connection.target(), method.id()) != null) {
      unreachable();
      return;
    }
    server = target;
    if (reply != null) {
      target.unanswered().add(this);
    }
    connection.toServer(target, bytes.length, () -> arrive(target, bytes));
  }

  void unreachable() {
    Refused refusal =
        new Refused(Refused.Reason.UNREACHABLE, "node " + connection.target() + " is down");
    connection.toCaller(0, () -> {}, () -> finish(waiting -> waiting.refused(refusal)));
  }

  private void timeOut() {
    Refused refusal = new Refused(Refused.Reason.TIMEOUT, method.name() + " timed out");
    finish(waiting -> waiting.refused(refusal));
  }

  private void arrive(SimHost target, byte[] request) {
    Consumer<Refused> onRefusal =
        refusal -> respond(target, 0, waiting -> waiting.refused(refusal));
    String objection = target.whyNotToAnswer(connection.caller(), method.id());
    if (objection != null) {
      onRefusal.accept(new Refused(Refused.Reason.UNREACHABLE, objection));
      return;
    }
    Service<?, ?> service = target.service(method.id());
    if (service == null) {
      onRefusal.accept(new Refused(Refused.Reason.NOT_READY, method.name() + " is not served"));
      return;
    }
    service.handle(
        connection.callerNode(),
        request,
        answer ->
            respond(
                target,
                answer.length,
                waiting -> waiting.answered(method.answer().decode(traced(answer)))),
        onRefusal);
  }

  private void respond(SimHost target, int bytes, Consumer<Loop.Reply<R>> outcome) {
    if (!target.isAlive()) {
      return;
    }
    // An answer that nobody waits for any more still takes its time on a narrow link.
    if (reply != null || (timeout != null && connection.isNarrow())) {
      target.unanswered().remove(this);
      world.tap().sent(connection.target(), connection.callerNode(), method.name(), bytes);
      connection.toCaller(
          bytes,
          this::arriving,
          () -> {
            connection.progress().arrived(id, world.nanoTime());
            finish(outcome);
          });
    }
  }

  private void arriving() {
    connection.progress().arrived(id, world.nanoTime());
    if (reply != null) {
      reply.arriving();
    }
  }

  private void finish(Consumer<Loop.Reply<R>> outcome) {
    Loop.Reply<R> waiting = reply;
    if (waiting == null) {
      return;
    }
    reply = null;
    Objects.requireNonNull(timeout).cancel();
    if (server != null) {
      server.unanswered().remove(this);
    }
    outcome.accept(waiting);
  }

  private byte[] traced(byte[] message) {
    world.trace(Bytes.checksum(message, 0, message.length) * 127L + method.id());
    return message;
  }
}
