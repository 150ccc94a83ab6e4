package feedshift.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;

/** Counts checked answers, wrong ones and mishaps, and keeps the first few of each in detail. */
final class Findings {
  private static final int DETAILS = 5;

  enum Count {
    CHECKED,
    CHECKED_ENTRIES,
    CHECKED_IN_STORES,
    REFUSED_WRITES,
    UNANSWERED_WRITES,
    UNANSWERED_RESENDS,
    FAILED_READS,
    RETRIED_READS,
    STAND_IN_PAGES
  }

  /** What one load machine tells the first. */
  record Summary(Map<Count, Long> counts, Map<String, Long> wrong, List<String> details) {}

  private final Progress progress;
  private final Map<Count, Long> counts = new TreeMap<>();
  private final Map<String, Long> wrongByRule = new TreeMap<>();
  private final List<String> details = new ArrayList<>();

  Findings(Progress progress) {
    this.progress = progress;
  }

  /** Runs the checks of one answer, and tells whether they passed. */
  boolean check(int dc, Object asked, Runnable checks) {
    add(Count.CHECKED, 1);
    try {
      checks.run();
      return true;
    } catch (WrongAnswer e) {
      wrong(e.rule(), dc, asked, e);
    } catch (JacksonException | NumberFormatException e) {
      wrong("form", dc, asked, e);
    }
    return false;
  }

  /** Counts a request that got no useful answer, which is slow but not wrong. */
  synchronized void mishap(Count count, int dc, Object asked, Answer answer) {
    add(count, 1);
    if (get(count) <= DETAILS) {
      progress.say(
          "%s: %s %s: %s"
              .formatted(
                  count.name().toLowerCase(Locale.ROOT), Share.DC_NAMES.get(dc), asked, answer));
    }
  }

  synchronized void add(Count count, long amount) {
    counts.merge(count, amount, Long::sum);
  }

  synchronized long get(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  /** The ordinary users' calls that failed. A write counts once for each try. */
  synchronized long failedCalls() {
    return get(Count.REFUSED_WRITES) + get(Count.UNANSWERED_WRITES) + get(Count.FAILED_READS);
  }

  synchronized long wrong() {
    return wrongByRule.values().stream().mapToLong(n -> n).sum();
  }

  synchronized Summary summary() {
    return new Summary(new TreeMap<>(counts), new TreeMap<>(wrongByRule), List.copyOf(details));
  }

  synchronized void merge(Summary other) {
    other.counts().forEach(this::add);
    other.wrong().forEach((rule, n) -> wrongByRule.merge(rule, n, Long::sum));
    other.details().stream().limit(DETAILS).forEach(progress::say);
    details.addAll(other.details());
  }

  private synchronized void wrong(String rule, int dc, Object asked, RuntimeException cause) {
    if (wrongByRule.merge(rule, 1L, Long::sum) <= DETAILS) {
      details.add(
          "WRONG (%s): %s %s: %s"
              .formatted(rule, Share.DC_NAMES.get(dc), asked, cause.getMessage()));
      progress.say(details.getLast());
    }
  }
}
