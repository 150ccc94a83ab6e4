package feedshift.harness.chaos;

import feedshift.harness.history.Exchange;
import feedshift.harness.history.Fault;
import feedshift.harness.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How one kind of fault held clients up. A call is held if it fails or takes over a quarter of a
 * second. Reads in a session are left out, since they are meant to wait for the other data center.
 *
 * @param writesMs the longest stretch of held writes, bridging gaps of up to half a second
 */
record HoldUp(
    String kind, int faults, long writesMs, long readsMs, long failedWrites, long failedReads) {
  private static final long SLOW = Exchange.SECOND / 4;
  private static final long GAP = Exchange.SECOND / 2;

  static List<HoldUp> of(History history) {
    List<Exchange> held =
        history.exchanges().stream()
            .filter(exchange ->
                !exchange.call().needsAdminToken() && !exchange.call().mayWaitForOtherSide())
            .filter(exchange ->
                exchange.reply().isUnknown() || exchange.end() - exchange.start() > SLOW)
            .sorted(Comparator.comparingLong(Exchange::start))
            .toList();
    Map<String, List<Fault>> kinds =
        history.faults().stream()
            .filter(fault -> fault.reach() != Fault.Reach.LOSS)
            .collect(
                Collectors.groupingBy(
                    fault ->
                        fault.kind() + (fault.reach() == Fault.Reach.OUTAGE ? " (outage)" : ""),
                    TreeMap::new,
                    Collectors.toList()));
    List<HoldUp> all = new ArrayList<>();
    kinds.forEach((kind, faults) -> {
      Map<Boolean, List<Exchange>> byWrite =
          held.stream()
              .filter(exchange ->
                  faults.stream()
                      .anyMatch(fault ->
                          exchange.end() >= fault.start()
                              && exchange.start() <= fault.end() + 2 * Exchange.SECOND))
              .collect(Collectors.partitioningBy(exchange -> exchange.call().isWrite()));
      List<Exchange> writes = byWrite.getOrDefault(true, List.of());
      List<Exchange> reads = byWrite.getOrDefault(false, List.of());
      all.add(
          new HoldUp(
              kind,
              faults.size(),
              longestMs(writes),
              longestMs(reads),
              failed(writes),
              failed(reads)));
    });
    return all;
  }

  private static long longestMs(List<Exchange> held) {
    long longest = 0;
    long from = 0;
    long to = Long.MIN_VALUE;
    for (Exchange exchange : held) {
      if (exchange.start() > to + GAP) {
        from = exchange.start();
      }
      to = Math.max(to, exchange.end());
      longest = Math.max(longest, to - from);
    }
    return longest / 1000;
  }

  private static long failed(List<Exchange> held) {
    return held.stream().filter(exchange -> exchange.reply().isUnknown()).count();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%-28s x%-3d writes held %,6d ms (%,5d failed)   reads held %,6d ms (%,5d failed)",
        kind,
        faults,
        writesMs,
        failedWrites,
        readsMs,
        failedReads);
  }
}
