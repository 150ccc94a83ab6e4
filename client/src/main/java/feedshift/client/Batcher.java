package feedshift.client;

import feedshift.client.Transport.IfArchiveIsDown;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers events from many threads into few requests, in the order they were added. One request is
 * in flight, and the next takes all that came meanwhile, so a lone event is never held back.
 */
public final class Batcher implements AutoCloseable {
  /**
   * An event that lacks its outcome.
   *
   * @param failure what it met while it was set aside, which only the sender may tell its callbacks
   */
  record Pending(Event event, CompletableFuture<String> outcome, @Nullable Throwable failure) {
    private boolean passOnFailure() {
      if (failure != null) {
        outcome.completeExceptionally(failure);
      }
      return failure != null;
    }
  }

  private final Transport transport;
  private final Chains chains;
  private final Thread sender = new Thread(this::run, "feedshift-batcher");
  private final List<Pending> queue = new ArrayList<>();
  private final IfArchiveIsDown ifDown;
  private final SetAside aside = new SetAside();
  private @Nullable Batcher patient;
  private boolean closed;

  private Batcher(Transport transport, RefusedTokens refused, IfArchiveIsDown ifDown) {
    this.transport = transport;
    this.ifDown = ifDown;
    chains = new Chains(refused);
  }

  static Batcher start(Transport transport) {
    return start(transport, transport.refused(), IfArchiveIsDown.RETURN);
  }

  private static Batcher start(Transport transport, RefusedTokens refused, IfArchiveIsDown ifDown) {
    Batcher batcher = new Batcher(transport, refused, ifDown);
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
    while (!closed && queue.size() + aside.size() >= WriteSize.MAX_EVENTS && !isSender()) {
      wait();
    }
    if (closed && !isSender()) {
      throw new IllegalStateException("the batcher is closed");
    }
    return enqueue(Objects.requireNonNull(event));
  }

  private synchronized CompletableFuture<String> enqueue(Event event) {
    Pending pending = new Pending(event, new CompletableFuture<>(), null);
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
    for (List<Pending> batch = take(); batch != null; batch = take()) {
      batch.removeIf(Pending::passOnFailure);
      while (!batch.isEmpty()) {
        send(batch);
      }
    }
    if (patient != null) {
      patient.close();
    }
  }

  /**
   * The queued events, or null once the batcher is closed and drained. They may need many requests,
   * and in an outage they all fail with the first.
   */
  private synchronized @Nullable List<Pending> take() {
    while (queue.isEmpty()) {
      if (closed && aside.size() == 0) {
        return null;
      }
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
    List<Pending> head = queue.subList(0, Math.min(queue.size(), WriteSize.MAX_EVENTS));
    List<Pending> batch = new ArrayList<>(head);
    head.clear();
    batch.removeIf(aside::holdsBack);
    notifyAll();
    return batch;
  }

  /** Removes from the batch whatever gets its outcome or is set aside. */
  private void send(List<Pending> batch) {
    List<Pending> concerned = batch;
    try {
      Transport.Outcome outcome =
          transport.writeFirst(events(batch), Chains.HEADER, chains.heads(), ifDown);
      if (outcome.answer().needsArchive()) {
        setAside(batch, outcome.events());
        return;
      }
      List<Pending> sent = batch.subList(0, outcome.events());
      concerned = sent;
      for (int position : outcome.answer().receipt(0).conflicts()) {
        sent.get(position).outcome().completeExceptionally(Session.conflict());
      }
      List<Long> actors = events(sent).stream().map(Event::actor).toList();
      Map<Long, String> tokens = chains.saved(outcome.answer(), actors);
      tokens.replaceAll((actor, text) -> new HeldToken(text, actor).toString());
      sent.forEach(pending -> pending.outcome().complete(tokens.get(pending.event().actor())));
      sent.clear();
    } catch (RuntimeException | Error e) {
      // If this thread ended, every later future would wait for ever.
      if (e instanceof RefusedException refusal && dropInvalid(concerned, refusal)) {
        return;
      }
      concerned.forEach(pending -> pending.outcome().completeExceptionally(e));
      concerned.clear();
    }
  }

  /**
   * Hands the oldest events to a second batcher, which waits for the archive in this one's place.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // each failure goes on to its event's future
  private synchronized void setAside(List<Pending> batch, int sent) {
    if (patient == null) {
      patient = start(transport, new RefusedTokens(), IfArchiveIsDown.STAY_NEAR);
    }
    for (List<Pending> ofActor : aside.takeOldest(batch, sent)) {
      List<CompletableFuture<String>> tries =
          events(ofActor).stream().map(patient::enqueue).toList();
      CompletableFuture.allOf(tries.toArray(CompletableFuture<?>[]::new))
          .whenComplete((none, failure) -> takeBack(ofActor.get(0).event().actor(), tries));
    }
  }

  /**
   * Queues an actor's events again. Those that the second batcher has saved are sent once more,
   * since only this batcher's tokens include the actor's earlier events.
   */
  private synchronized void takeBack(long actor, List<CompletableFuture<String>> tries) {
    List<Pending> held = aside.release(actor);
    for (int i = 0; i < tries.size(); i++) {
      Throwable failure = tries.get(i).handle((token, thrown) -> thrown).join();
      held.set(i, new Pending(held.get(i).event(), held.get(i).outcome(), failure));
    }
    queue.addAll(0, held);
    notifyAll();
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
