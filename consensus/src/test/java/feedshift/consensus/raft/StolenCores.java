package feedshift.consensus.raft;

import feedshift.runtime.CpuTimes;
import feedshift.runtime.Host;
import java.lang.reflect.Proxy;
import java.util.Arrays;

/** Has the hosts of three nodes report that they withhold a part of the cores. */
final class StolenCores {
  private final long[] stolen = new long[3];
  private int[] percents = new int[3];
  private long total;

  void setPercents(int... byNode) {
    percents = byNode.clone();
  }

  /** Counts one more equal span of time. */
  void tick() {
    total += 100;
    Arrays.setAll(stolen, node -> stolen[node] + percents[node]);
  }

  Host on(Host host) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                method.getName().equals("cpuTimes")
                    ? new CpuTimes(total, 0, 0, stolen[host.node()])
                    : method.invoke(host, arguments));
  }
}
