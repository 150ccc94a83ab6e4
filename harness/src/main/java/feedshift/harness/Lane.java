package feedshift.harness;

import feedshift.client.balance.Balancer;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * One event loop's share of the live traffic, and what its writes, reads and probes have in common.
 * Times are nanoseconds since the round began.
 *
 * @param first the position in the stream where the round begins
 */
record Lane(
    Rig rig,
    Workload workload,
    Plan plan,
    Swell swell,
    Share share,
    long first,
    long origin,
    EventLoop loop) {
  private static final int WARM_CONNECTIONS = 32;

  Rates rates() {
    return plan.rates();
  }

  /** Writes, reads and probes each have connections of their own, so none waits behind another. */
  Client newClient(int dc, Balancer.Traffic traffic) {
    return new Client(loop, rig.cluster(), dc, new LiveChoice(rig, dc, traffic, dc == dc()));
  }

  /** A client of this lane's data center, which opens some connections at once. */
  Client newWarmClient(Balancer.Traffic traffic) {
    Client client = newClient(dc(), traffic);
    loop.execute(() -> client.warm(WARM_CONNECTIONS));
    return client;
  }

  long now() {
    return System.nanoTime() - origin;
  }

  int dc() {
    return share.dc();
  }

  /** The place in the stream that the senders have reached. */
  long position() {
    double seconds = now() / 1e9;
    return first + (long) ((seconds + swell.aheadAt(seconds)) * rates().eventsPerSecond());
  }

  /** Files a time under the second in which its request was due. */
  void record(Measurements.Metric metric, long due, long nanos) {
    rig.measurements().record(metric, dc(), Measurements.second(due), nanos);
  }

  void after(long millis, Runnable task) {
    var _ = loop.schedule(task, millis, TimeUnit.MILLISECONDS);
  }
}
