package feedshift.harness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which load machines send a starved one's share. It knows only how late each machine's own
 * threads run, and nothing of the cluster's latency.
 */
final class Relief {
  /** A machine that is late for less of the time than this hardly shows in a p99. */
  private static final double STARVED_FROM = 0.02;

  private static final double LEAST_RATIO = 2;

  /**
   * What a load machine says of itself.
   *
   * @param late the share of the last seconds in which it would have sent a request late
   * @param lanes the share of each of its lanes
   */
  record Condition(int part, double late, List<Share> lanes) {}

  /** Machine {@code to} is to send a stint of machine {@code from}. */
  record Handover(int from, int to, Stint stint) {}

  private Relief() {}

  /**
   * The worst machines are relieved first, each by machines that are at most half as late. A lane
   * takes one further stint at most, and a machine that helps keeps its own share.
   */
  static List<Handover> plan(List<Condition> machines, long stint) {
    List<Condition> bestFirst =
        machines.stream().sorted(Comparator.comparingDouble(Condition::late)).toList();
    List<Handover> plan = new ArrayList<>();
    for (Condition starved : bestFirst.reversed()) {
      if (starved.late < STARVED_FROM) {
        break;
      }
      for (Share share : starved.lanes) {
        if (taken(plan, starved, share.dc()) == 0) {
          bestFirst.stream()
              .filter(it -> LEAST_RATIO * it.late <= starved.late)
              .filter(it -> taken(plan, it, share.dc()) < lanes(it, share.dc()))
              .min(
                  Comparator.<Condition, Boolean>comparing(it -> it.late >= STARVED_FROM)
                      .thenComparingLong(it -> taken(plan, it, share.dc())))
              .ifPresent(
                  it -> plan.add(new Handover(starved.part, it.part, new Stint(share, stint))));
        }
      }
    }
    return plan;
  }

  private static long lanes(Condition machine, int dc) {
    return machine.lanes.stream().filter(share -> share.dc() == dc).count();
  }

  private static long taken(List<Handover> plan, Condition machine, int dc) {
    return plan.stream().filter(it -> it.to == machine.part && it.stint.share().dc() == dc).count();
  }
}
