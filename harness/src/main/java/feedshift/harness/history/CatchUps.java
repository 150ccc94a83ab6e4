package feedshift.harness.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * By when each data center has to show the other's events, given the faults that parted them.
 *
 * <p>Only an {@link Fault.Reach#OVERLOADED_PARTITION overloaded partition} gets more time than
 * {@link Fault#caughtUp}. In that overtime the side must have gained half a second each second
 * since the heal, and each answer must be as fresh as its header says. The overtime is over soon
 * after the side's first answer without the header.
 */
final class CatchUps {
  private record CatchUp(Fault fault, int dc, long end) {
    long due(long saved) {
      // To gain half a second each second is to show three seconds of events in two.
      long atLeastPace = fault.end() + (saved - fault.start()) * 2 / 3 + Ledger.FRESH;
      return Math.clamp(atLeastPace, fault.caughtUp(), end);
    }

    boolean hasInOvertime(Exchange exchange) {
      return exchange.dc() == dc && fault.caughtUp() < exchange.start() && exchange.start() <= end;
    }
  }

  private final List<CatchUp> catchUps = new ArrayList<>();

  CatchUps(History history) {
    for (Fault fault : history.faults()) {
      for (int dc = 0; dc < 2; dc++) {
        boolean isOwnStall = fault.reach() == Fault.Reach.STALL && Objects.equals(fault.dc(), dc);
        if (fault.separates() && !isOwnStall) {
          catchUps.add(new CatchUp(fault, dc, endOf(fault, dc, history.exchanges())));
        }
      }
    }
    catchUps.sort(Comparator.comparingLong(catchUp -> catchUp.fault().start()));
  }

  private static long endOf(Fault fault, int dc, List<Exchange> exchanges) {
    if (fault.reach() != Fault.Reach.OVERLOADED_PARTITION) {
      return fault.caughtUp();
    }
    long atLeastPace = fault.end() + 2 * (fault.end() - fault.start());
    long fresh =
        exchanges.stream()
            .filter(exchange -> exchange.dc() == dc && exchange.start() > fault.end())
            .filter(CatchUps::claimsToBeFresh)
            .mapToLong(Exchange::end)
            .reduce(atLeastPace, Math::min);
    return Math.max(fault.caughtUp(), fresh + Ledger.FRESH);
  }

  private static boolean claimsToBeFresh(Exchange exchange) {
    return !exchange.call().isWrite()
        && !exchange.call().needsAdminToken()
        && exchange.reply().status() == 200
        && !exchange.reply().isBehind();
  }

  /** When a data center has to show an event that the other saved, whatever its answers say. */
  long due(long saved, int dc) {
    long due = saved + Ledger.FRESH;
    for (CatchUp catchUp : catchUps) {
      if (catchUp.dc() == dc && catchUp.fault().start() <= due) {
        due = Math.max(due, catchUp.due(saved));
      }
    }
    return due;
  }

  /** By an answer's own word, it has all that the other data center saved before this time. */
  long claimedComplete(Exchange read) {
    if (!read.reply().isBehind()) {
      return read.start() - Ledger.FRESH;
    }
    return isInOvertime(read)
        ? read.start() - read.reply().secondsBehind() * Exchange.SECOND
        : Long.MIN_VALUE;
  }

  /** The faults that can leave a data center behind. */
  List<Fault> lastToEndFirst() {
    return catchUps.stream()
        .map(CatchUp::fault)
        .distinct()
        .sorted(Comparator.comparingLong(this::endAfter).reversed())
        .toList();
  }

  /** When both data centers have to have caught up after a fault. */
  long endAfter(Fault fault) {
    return catchUps.stream()
        .filter(catchUp -> catchUp.fault().equals(fault))
        .mapToLong(CatchUp::end)
        .max()
        .orElseThrow();
  }

  boolean isInOvertime(Exchange exchange) {
    return catchUps.stream().anyMatch(catchUp -> catchUp.hasInOvertime(exchange));
  }
}
