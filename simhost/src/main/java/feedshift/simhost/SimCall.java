package feedshift.simhost;

import feedshift.runtime.Bytes;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request's way to a handler, and its outcome's way back. */
final class SimCall<Q, R> {
  private final SimWorld world;
  private final SimConnection connection;
  private final Method<Q, R> method;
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
  }

  void expireWith(Loop.Timer timer) {
    timeout = timer;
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
    connection.toServer(target, () -> arrive(target, bytes));
  }

  void unreachable() {
    Refused refusal =
        new Refused(Refused.Reason.UNREACHABLE, "node " + connection.target() + " is down");
    connection.toCaller(() -> finish(waiting -> waiting.refused(refusal)));
  }

  void timeOut() {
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
    if (reply != null && target.isAlive()) {
      target.unanswered().remove(this);
      world.tap().sent(connection.target(), connection.callerNode(), method.name(), bytes);
      connection.toCaller(() -> finish(outcome));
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
