package feedshift.harness.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects the verdicts. */
final class Scoreboard {
  private static final int EXAMPLES = 5;

  private final long[] checked = new long[Promise.values().length];
  private final long[] violations = new long[Promise.values().length];
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  void checked(Promise promise) {
    checked[promise.ordinal()]++;
  }

  void broken(Promise promise, Exchange exchange, String how) {
    broken(promise, exchange.summary() + ": " + how);
  }

  void broken(Promise promise, String how) {
    if (violations[promise.ordinal()]++ < EXAMPLES) {
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(how);
    }
  }

  void check(Promise promise, Exchange exchange, boolean holds, Supplier<String> how) {
    checked(promise);
    if (!holds) {
      broken(promise, exchange, how.get());
    }
  }

  List<Verdict> verdicts() {
    return Arrays.stream(Promise.values())
        .map(p ->
            new Verdict(
                p,
                checked[p.ordinal()],
                violations[p.ordinal()],
                examples.getOrDefault(p, List.of())))
        .toList();
  }
}
