package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LiveChecksTest {
  private static final long MS = 1_000_000;

  @Test
  void aCounterMayNotFallBelowAnEarlierFinishedRead() {
    Floors floors = new Floors();
    floors.check(42, all(5), true, 10, 20);
    floors.check(42, all(4), true, 15, 25); // overlapped the first
    floors.check(42, all(9), false, 30, 40); // may hold the viewer's own writes
    floors.check(42, all(5), true, 50, 60);
    assertThatThrownBy(() -> floors.check(42, all(4), false, 70, 80))
        .hasMessageContaining("from 5 to 4");
  }

  @Test
  void anOwnPostMustShowUnlessNewerOnesFillThePage() {
    PageRules.checkOwnPost(page("null"), new Page.Place(20, 2, 1));
    PageRules.checkOwnPost(page("\"more\""), new Page.Place(5, 9, 1));
    assertThatThrownBy(() -> PageRules.checkOwnPost(page("null"), new Page.Place(5, 9, 1)))
        .isInstanceOf(WrongAnswer.class);
    assertThatThrownBy(() -> PageRules.checkOwnPost(page("\"more\""), new Page.Place(25, 9, 1)))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void aNextPageMustStartBelowItsCursor() {
    PageRules.checkShape(page("null"), 50, new Page.Place(30, 4, 1));
    assertThatThrownBy(() -> PageRules.checkShape(page("null"), 50, new Page.Place(30, 3, 1)))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void onlyReadsAroundAChangeOfEpochCountAsDelayedByIt() {
    EpochWatch watch = new EpochWatch();
    assertThat(watch.observe(new Answer.Source("list", 0, 1), 0, 900 * MS)).isZero();
    assertThat(watch.observe(new Answer.Source("list", 0, 1), 1950 * MS, 1990 * MS)).isZero();
    assertThat(watch.observe(new Answer.Source("row", 0, 2), 2000 * MS, 2005 * MS))
        .isEqualTo(40 * MS);
    assertThat(watch.observe(new Answer.Source("row", 0, 2), 2000 * MS, 2700 * MS))
        .isEqualTo(700 * MS);
    assertThat(watch.observe(new Answer.Source("row", 0, 2), 3000 * MS, 3800 * MS)).isZero();
    assertThatThrownBy(() -> watch.observe(new Answer.Source("list", 0, 2), 0, 0))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void theWorstWindowFindsFailuresThatTheWholeRunHides() {
    Measurements here = new Measurements();
    Measurements there = new Measurements();
    for (int second = 0; second < 100; second++) {
      here.record(Measurements.Metric.PAGE, 1, second, 5 * MS, 100);
    }
    assertThat(Report.worstWindowP99(here, 0, 100)).isCloseTo(5, within(0.1));
    there.record(Measurements.Metric.PAGE, 1, 49, Measurements.FAILED_NANOS, 8);
    there.record(Measurements.Metric.PAGE, 1, 50, Measurements.FAILED_NANOS, 8);
    here.merge(there.pack());
    assertThat(here.spread(Measurements.Metric.PAGE, Measurements.BOTH, 0, 100).ms(99))
        .isCloseTo(5, within(0.1));
    assertThat(Report.worstWindowP99(here, 0, 100)).isEqualTo(Measurements.FAILED_MS);
  }

  private static long[] all(long value) {
    long[] values = new long[Counter.COUNT];
    Arrays.fill(values, value);
    return values;
  }

  private static Page page(String next) {
    Page page = new Page();
    String entries =
        "{\"id\":\"3\",\"author\":\"1\",\"time\":30}, {\"time\":20,\"id\":\"2\",\"author\":\"1\"}";
    page.read(Answer.none(200, "{\"entries\":[" + entries + "],\"next\":" + next + "}"), false);
    return page;
  }
}
