package feedshift.harness;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's share of the live traffic, and what its writes, reads and probes have in common.
 * Times are nanoseconds since the round began.
 *
 * @param first the position in the stream where the round begins
 * @param away reaches the other data center
 */
record Lane(
    Rig rig,
    Workload workload,
    Rates rates,
    Share share,
    long first,
    long origin,
    EventLoop loop,
    Client home,
    Client away) {
  long now() {
    return System.nanoTime() - origin;
  }

  int dc() {
    return share.dc();
  }

  /** The place in the stream that the senders have reached. */
  long position() {
    return first + (long) (now() / 1e9 * rates.eventsPerSecond());
  }

  /** Files a time under the second in which its request was due. */
  void record(Measurements.Metric metric, long due, long nanos) {
    rig.measurements().record(metric, dc(), Measurements.second(due), nanos);
  }

  void after(long millis, Runnable task) {
    var _ = loop.schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  Page.Place placeOf(int post) {
    return new Page.Place(
        workload.time(Kind.POST, post),
        workload.eventId(Kind.POST, post),
        workload.userId(workload.actor(Kind.POST, post)));
  }
}
