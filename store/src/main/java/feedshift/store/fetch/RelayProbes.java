package feedshift.store.fetch;

import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.StoreApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;

/**
 * Says which relays are not to be asked: those that are silent, and those that stall again and
 * again. A late chunk may be the log's fault, but a probe asks for no shards and so waits for
 * nothing but the relay. The node's loop owns it.
 */
final class RelayProbes {
  private static final Duration PROBE_EVERY = Duration.ofSeconds(2);

  /** A relay is probed once a call has waited this long. */
  private static final Duration LATE = Duration.ofMillis(200);

  private static final Duration STALLED = Duration.ofMillis(400);

  /** Any node stalls once, and one that keeps stalling may answer once in time by chance. */
  private static final int PROBES_IN_A_ROW = 2;

  private final Host host;
  private final Loop loop;
  private final BitSet leftOut = new BitSet();
  private final BitSet probed = new BitSet();
  private final BitSet hasJustStalled = new BitSet();

  RelayProbes(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  boolean leavesOut(int relay) {
    return leftOut.get(relay);
  }

  /** Watches a call, until the timer is cancelled. */
  Loop.Timer watch(int relay, ChangesQuery call) {
    return loop.schedule(LATE, () -> probeIfDue(relay, emptyLike(call)));
  }

  /** A call has got no answer. */
  void failed(int relay, ChangesQuery call) {
    leaveOut(relay, emptyLike(call), 1);
  }

  private static ChangesQuery emptyLike(ChangesQuery call) {
    return new ChangesQuery(call.partition(), call.from(), call.from(), new int[0], true);
  }

  /** This probe goes by the lane of calls, where no chunks are ahead of it. */
  private void probeIfDue(int relay, ChangesQuery empty) {
    if (probed.get(relay) || leftOut.get(relay)) {
      return;
    }
    probed.set(relay);
    long began = host.nanoTime();
    Runnable onEnd =
        () -> {
          boolean isLate = hasStalledSince(began);
          if (isLate && hasJustStalled.get(relay)) {
            leaveOut(relay, empty, PROBES_IN_A_ROW);
          }
          hasJustStalled.set(relay, isLate);
          loop.schedule(isLate ? Duration.ZERO : PROBE_EVERY, () -> probed.clear(relay));
        };
    loop.call(relay, StoreApi.RELAY, empty, PROBE_EVERY, _ -> onEnd.run(), _ -> onEnd.run());
  }

  private void leaveOut(int relay, ChangesQuery empty, int probes) {
    if (!leftOut.get(relay)) {
      leftOut.set(relay);
      awaitProbes(relay, empty, probes);
    }
  }

  private void awaitProbes(int relay, ChangesQuery empty, int left) {
    if (left == 0) {
      leftOut.clear(relay);
      return;
    }
    loop.schedule(
        PROBE_EVERY,
        () -> {
          long began = host.nanoTime();
          loop.transfer(
              relay,
              StoreApi.RELAY,
              empty,
              PROBE_EVERY,
              _ -> awaitProbes(relay, empty, hasStalledSince(began) ? PROBES_IN_A_ROW : left - 1),
              _ -> awaitProbes(relay, empty, left));
        });
  }

  private boolean hasStalledSince(long began) {
    return host.nanoTime() - began > STALLED.toNanos();
  }
}
