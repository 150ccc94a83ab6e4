package feedshift.harness;

import feedshift.client.balance.Balancer;
import feedshift.harness.Measurements.Metric;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * The Java client's choice of gateways, for one kind of live traffic. A machine's lanes share it.
 */
record LiveChoice(Rig rig, int dc, Balancer.Traffic traffic, boolean isNear) implements Choice {
  @Override
  @SuppressWarnings("EnumOrdinal") // the ranks are in order
  public IntUnaryOperator ranks() {
    List<Balancer.Rank> ranks = balancer().ranks(traffic);
    return gateway -> ranks.get(gateway).ordinal();
  }

  @Override
  public int sharers(int gateways) {
    return Math.max(1, balancer().meantFor(traffic));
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
  public long cost(int gateway, int openRequests) {
    return isForReads() ? balancer().expectedReadNanos(gateway) : openRequests;
  }

  @Override
  public Consumer<Answer> began(int gateway) {
    long beganAt = isForReads() ? balancer().readBegan(gateway) : System.nanoTime();
    return answer -> {
      if (isForReads()) {
        balancer().readEnded(gateway, beganAt, answer.status());
      }
      // A call from the other data center would show the link's delay as the gateway's.
      if (isNear) {
        Metric metric = isForReads() ? Metric.GATEWAY_READ : Metric.GATEWAY_WRITE;
        rig.measurements().record(metric, dc, gateway, System.nanoTime() - beganAt);
      }
    };
  }

  private boolean isForReads() {
    return traffic == Balancer.Traffic.READS;
  }

  private Balancer balancer() {
    return rig.balancers().get(dc);
  }
}
