package feedshift.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers events from many threads into few requests, in the order they were added. One request is
 * in flight, and the next takes all that came meanwhile, so a lone event is never held back.
 */
public final class Batcher implements AutoCloseable {
  private record Pending(Event event, CompletableFuture<String> outcome) {}

  private final Transport transport;
  private final Chains chains;
  private final Thread sender = new Thread(this::run, "feedshift-batcher");
  private final List<Pending> queue = new ArrayList<>();
  private boolean closed;

  private Batcher(Transport transport) {
    this.transport = transport;
    chains = new Chains(transport.refused());
  }

  static Batcher start(Transport transport) {
    Batcher batcher = new Batcher(transport);
    batcher.sender.setDaemon(true);
    batcher.sender.start();
    return batcher;
  }

  /**
   * Queues an event, waiting while 10,000 are queued. Once it is durable, the future gives a
   * session token that includes it, and its actor's earlier events from this batcher. An invalid or
   * conflicting event fails only its own future. Callbacks run on the batcher's thread, so they
   * must not block. They may add events.
   */
  public synchronized CompletableFuture<String> add(Event event) throws InterruptedException {
    // Only the sender makes room, so its own callbacks cannot wait for any.
    while (!closed && queue.size() >= WriteSize.MAX_EVENTS && !isSender()) {
      wait();
    }
    if (closed && !isSender()) {
      throw new IllegalStateException("the batcher is closed");
    }
    Pending pending = new Pending(Objects.requireNonNull(event), new CompletableFuture<>());
    queue.add(pending);
    notifyAll();
    return pending.outcome();
  }

  /**
   * Waits until every queued event has its outcome, also those that callbacks add meanwhile. If it
   * is interrupted, or called by a callback, the sending goes on without it.
   */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      if (!isSender()) {
        sender.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean isSender() {
    return Thread.currentThread().equals(sender);
  }

  private void run() {
    for (List<Pending> batch = take(); !batch.isEmpty(); batch = take()) {
      while (!batch.isEmpty()) {
        send(batch);
      }
    }
  }

  /** One request's worth, or nothing once the batcher is closed and drained. */
  private synchronized List<Pending> take() {
    while (queue.isEmpty() && !closed) {
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
    List<Pending> head = queue.subList(0, transport.fitting(events(queue)));
    List<Pending> batch = new ArrayList<>(head);
    head.clear();
    notifyAll();
    return batch;
  }

  /** Removes from the batch whatever gets its outcome. */
  private void send(List<Pending> batch) {
    try {
      Transport.Outcome outcome =
          transport.writeFirst(events(batch), Chains.HEADER, chains.heads());
      List<Pending> sent = batch.subList(0, outcome.events());
      for (int position : outcome.answer().receipt(0).conflicts()) {
        sent.get(position).outcome().completeExceptionally(Session.conflict());
      }
      List<Long> actors = events(sent).stream().map(Event::actor).toList();
      Map<Long, String> tokens = chains.saved(outcome.answer(), actors);
      sent.forEach(pending -> pending.outcome().complete(tokens.get(pending.event().actor())));
      sent.clear();
    } catch (RuntimeException | Error e) {
      // If this thread ended, every later future would wait for ever.
      if (e instanceof RefusedException refusal && dropInvalid(batch, refusal)) {
        return;
      }
      batch.forEach(pending -> pending.outcome().completeExceptionally(e));
      batch.clear();
    }
  }

  /** Fails the events that the refusal names, and says whether there were any. */
  private static boolean dropInvalid(List<Pending> batch, RefusedException refusal) {
    BitSet invalid = refusal.positions();
    List<Pending> sent = List.copyOf(batch);
    batch.clear();
    for (int i = 0; i < sent.size(); i++) {
      if (invalid.get(i)) {
        sent.get(i).outcome().completeExceptionally(refusal.at(0));
      } else {
        batch.add(sent.get(i));
      }
    }
    return batch.size() < sent.size();
  }

  private static List<Event> events(List<Pending> batch) {
    return batch.stream().map(Pending::event).toList();
  }
}
