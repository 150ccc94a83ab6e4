package feedshift.harness;

import feedshift.client.balance.Balancer;
import feedshift.harness.Measurements.Metric;
import java.util.Collections;

/**
 * The Java client's choice of gateways, for one kind of live traffic. A machine's lanes share it.
 */
record LiveChoice(Rig rig, int dc, Balancer.Traffic traffic) implements Choice {
  @Override
  @SuppressWarnings("EnumOrdinal") // the ranks are in order
  public int rank(int gateway) {
    Balancer.ignoresAvoid = feedshift.runtime.Lab.on("no_aside");
    Balancer.outNinths = (int) feedshift.runtime.Lab.get("out", 3);
    Balancer.ignoresTail = feedshift.runtime.Lab.on("no_rest");
    Balancer.mostReaders = (int) feedshift.runtime.Lab.get("gws", 99);
    return balancer().ranks(traffic).get(gateway).ordinal();
  }

  @Override
  public int sharers(int gateways) {
    return gateways
        - Collections.frequency(balancer().ranks(traffic), Balancer.Rank.MEANT_FOR_OTHERS);
  }

  @Override
  public boolean isDueACheck(int gateway) {
    return balancer().isDueACheck(gateway);
  }

  @Override
  public void foundDown(int gateway) {
    balancer().setDown(gateway, true);
  }

  @Override
  public void heard(int gateway, Answer answer) {
    if (answer.status() > Answer.TIMED_OUT) {
      balancer().setDown(gateway, false);
      balancer().heard(gateway, answer.headers()::get);
    }
  }

  @Override
  public void timed(int gateway, long nanos) {
    boolean isRead = traffic == Balancer.Traffic.READS;
    if (isRead) {
      balancer().timed(gateway, nanos);
    }
    rig.measurements()
        .record(isRead ? Metric.GATEWAY_READ : Metric.GATEWAY_WRITE, dc, gateway, nanos);
  }

  private Balancer balancer() {
    return rig.balancers().get(dc);
  }
}
