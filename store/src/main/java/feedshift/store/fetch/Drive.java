package feedshift.store.fetch;

import feedshift.core.api.FlowApi;
import feedshift.core.api.LogApi;
import feedshift.runtime.Loop;
import feedshift.runtime.Probe;
import java.time.Duration;

/** A trial's endless fetch, whose chunks are thrown away. */
final class Drive {
  private final Loop loop;
  private final int partition;
  private final int[] replicas;
  private LogApi.Place from = new LogApi.Place(0, 0);
  private final ReplicaBalance balance;
  private int left;

  Drive(Loop loop, int partition, int[] replicas, ReplicaBalance balance) {
    this.balance = balance;
    this.loop = loop;
    this.partition = partition;
    this.replicas = replicas;
  }

  void later() {
    loop.schedule(Duration.ofMillis(loop.random().nextInt(1000)), this::ask);
  }

  private void ask() {
    long end = (long) Probe.knob("end", 0);
    if (Probe.knob("drive", 0) == 0 || end == 0) {
      later();
      return;
    }
    if (--left < 0 || from.east() > end * 0.95 || from.west() > end * 0.95) {
      long at = loop.random().nextLong(end * 9 / 10);
      from = new LogApi.Place(at, at);
      left = 200;
    }
    var query =
        new LogApi.ChangesQuery(partition, from, new LogApi.Place(end, end), new int[] {0}, true)
            .takingEvents()
            .keyedBy(777)
            .declinable(true)
            .at(new FlowApi.PaceBounds(0.01, 1));
    int replica = balance.next(partition);
    long began = System.nanoTime();
    loop.transfer(
        replicas[replica],
        LogApi.CHANGES,
        query,
        Duration.ofSeconds(5),
        changes -> {
          if (Probe.knob("nopack", 0) == 0) {
            from = changes.reached();
          }
          long took = System.nanoTime() - began;
          balance.answered(partition, replica, took);
          balance.heard(changes.pace());
          long gap = (long) (Probe.knob("gap", 1) * loop.random().nextDouble(0.8e9, 1.2e9));
          loop.schedule(Duration.ofNanos(Math.max(0, gap - took)), this::ask);
        },
        refusal -> {
          loop.schedule(Duration.ofMillis(20), this::ask);
        });
  }
}
