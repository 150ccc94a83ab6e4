package feedshift.store.serve;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells when one caller's gathers fill the network thread of its connection. Other threads then
 * take some, so that the caller can use all of the node's cores, and its short reads wait behind
 * none. A hand-over costs two wake-ups, so it is not made before. See
 * journal/gathers-on-all-cores.md.
 */
final class CallerLoad {
  /** A gather counts this many times its length, which leaves the thread to others for the rest. */
  private static final int WEIGHT = 3;

  /** A burst of gathers holds the thread for about this long, and then one gather's length. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A thread that has lost its core says nothing about the gathers that follow. */
  private static final long MOST_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** By caller, when its gathers so far will have been paid for. */
  private final Map<Integer, AtomicLong> paidAt = new ConcurrentHashMap<>();

  boolean fillsItsThread(int caller, long now) {
    return of(caller, now).get() - now > (WEIGHT - 1) * BURST_NANOS;
  }

  /** Notes the time that a network thread has spent on one of the caller's gathers. */
  void spent(int caller, long began, long ended) {
    of(caller, began)
        .updateAndGet(paid -> {
          long debt = Math.max(0, paid - began) + WEIGHT * (ended - began);
          return began + Math.min(debt, ended - began + MOST_DEBT_NANOS);
        });
  }

  private AtomicLong of(int caller, long now) {
    return paidAt.computeIfAbsent(caller, _ -> new AtomicLong(now));
  }
}
