package feedshift.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Counters that a gateway sends again whenever they change. Each counts as a read of its session.
 * If that gateway fails, the watch goes on at another. One thread may call {@link #next}, and any
 * may close it.
 */
public final class CounterWatch implements AutoCloseable {
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);
  private static final int LONGEST_PAUSE_MILLIS = 500;

  /** A session that only the other data center can serve tries its own less and less often. */
  private static final long LONGEST_STAY_NANOS = Duration.ofSeconds(16).toNanos();

  private interface Call {
    void run() throws InterruptedException;
  }

  private final Transport transport;
  private final Session session;
  private final String path;

  /** A token that the next event's id includes. */
  private String included = "";

  private Duration behind = Duration.ZERO;
  private long callsBeforeOpen;
  private long stayNanos;
  private long staysUntilNanos;
  private volatile @Nullable OpenEvents events;
  private volatile boolean isClosed;

  /** The thread that is calling a gateway for this watch, until a close has interrupted it. */
  private @Nullable Thread caller;

  CounterWatch(Transport transport, Session session, String path) {
    this.transport = transport;
    this.session = session;
    this.path = path;
  }

  /**
   * The present counters at first, and then the newest once they have changed. Empty once closed.
   */
  public Optional<Counters> next() throws InterruptedException {
    OpenEvents earlier = events;
    if (earlier != null && earlier.isLongOver()) {
      drop();
    }
    boolean hasOpened = false;
    while (!isClosed) {
      OpenEvents open = events;
      if (open == null) {
        hasOpened = unlessClosed(this::open);
      } else if (open.isOver()) {
        drop();
        // All of a failed gateway's watchers would otherwise return at the same moment.
        Thread.sleep(isClosed ? 0 : ThreadLocalRandom.current().nextInt(LONGEST_PAUSE_MILLIS));
      } else if (open.isAbroad && mayGoHome()) {
        drop();
      } else {
        OpenEvents.Sent event = open.take(CHECK_EVERY);
        if (event != null && !hasOpened && session.endedCalls() != callsBeforeOpen) {
          // Its gateway does not know what the session's later calls wrote or saw.
          drop();
        } else if (event != null && unlessClosed(() -> session.saw(included, event.id(), path))) {
          included = event.id();
          JsonNode json = Answer.JSON.readTree(event.data());
          behind = Duration.ofSeconds(json.path("behind").asLong(0));
          return Optional.of(Answer.JSON.treeToValue(json, Counters.class));
        }
      }
    }
    drop();
    return Optional.empty();
  }

  /** As {@link Session#behind}, for the last counters. */
  public Duration behind() {
    return behind;
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      if (caller != null && !caller.isInterrupted()) {
        caller.interrupt();
        caller = null;
      }
    }
    drop();
  }

  /**
   * It keeps no turn while it tries the gateways, so the session can write while reads are down.
   */
  private void open() throws InterruptedException {
    callsBeforeOpen = session.endedCalls();
    HeldToken sent = session.tokenAfterEarlierCalls();
    included = sent.text();
    Answer answer = transport.open(path, sent.text(), this::newEvents);
    if (answer.status() != 200) {
      drop();
      session.throwUnlessOutdated(sent, answer);
    }
    OpenEvents open = events;
    stayNanos =
        open != null && open.isAbroad
            ? Math.min(2 * stayNanos + CHECK_EVERY.toNanos(), LONGEST_STAY_NANOS)
            : 0;
    staysUntilNanos = System.nanoTime() + stayNanos;
  }

  private boolean mayGoHome() {
    return System.nanoTime() - staysUntilNanos > 0 && transport.hasReadyGatewayNear();
  }

  /** Says whether the call has ended before a close. A close interrupts it, and leaves no trace. */
  private boolean unlessClosed(Call call) throws InterruptedException {
    synchronized (this) {
      if (isClosed) {
        return false;
      }
      caller = Thread.currentThread();
    }
    try {
      call.run();
    } catch (InterruptedException | FeedshiftException e) {
      // The next call then begins with the present counters.
      drop();
      if (!isClosed) {
        throw e;
      }
    } finally {
      synchronized (this) {
        if (caller == null) {
          var unused = Thread.interrupted();
        }
        caller = null;
      }
    }
    return !isClosed;
  }

  private OpenEvents newEvents(boolean isAbroad) {
    drop();
    OpenEvents open = new OpenEvents(isAbroad);
    events = open;
    return open;
  }

  private void drop() {
    OpenEvents open = events;
    events = null;
    if (open != null) {
      open.close();
    }
  }
}
