package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LiveChecksTest {
  private static final long MS = 1_000_000;

  @Test
  void theSlowestPagesOfAWindowAreGivenTheirReasons() {
    Reasons reasons = new Reasons();
    long ms = 1_000_000;
    reasons.record(0, 0, ms, 3 * ms, timed(""));
    reasons.record(0, 0, 2 * ms, 50 * ms, timed("row;dur=4.0, gather;dur=40.0"));
    reasons.record(0, 0, 0, 70 * ms, timed("row;dur=66.0"));
    reasons.record(1, 0, 0, 90 * ms, timed("cut;dur=90.0"));
    reasons.record(0, 10_000 * ms, 10_000 * ms, 10_090 * ms, timed("cut;dur=90.0"));
    JsonNode window = reasons.describe(new Report.Window(0, 0, 10, 50));
    assertThat(window.path("mean_ms").toString())
        .isEqualTo("{\"row\":35.0,\"gather\":20.0,\"outside\":4.0,\"generator\":1.0}");
    assertThat(window.path("longest_stage").toString()).isEqualTo("{\"gather\":1,\"row\":1}");
  }

  @Test
  void writesAreDescribedApartFromPages() {
    Reasons reasons = new Reasons();
    reasons.record(0, 0, 0, 70 * MS, timed("row;dur=66.0"));
    reasons.recordWrite(0, 0, 0, 12 * MS, timed("turn;dur=11.0"));
    reasons.recordWrite(0, 0, MS, 40 * MS, timed("network;dur=7.0, commit;dur=30.0"));
    Report.Window window = new Report.Window(0, 0, 10, 30);
    assertThat(reasons.describeWrites(window).path("mean_ms").toString())
        .isEqualTo("{\"commit\":30.0,\"network\":7.0,\"outside\":2.0,\"generator\":1.0}");
    assertThat(reasons.describe(window).path("slow_pages").asInt()).isOne();
  }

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
  void aReadThatIsCheckedLateDoesNotBackdateAnothersValue() {
    Floors floors = new Floors();
    floors.check(42, all(6), true, 10, 40);
    floors.check(42, all(5), true, 10, 20);
    floors.check(42, all(5), false, 30, 50); // overlapped the read that saw 6
    assertThatThrownBy(() -> floors.check(42, all(5), false, 45, 50))
        .hasMessageContaining("from 6 to 5");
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
    assertThat(Report.worstWindow(here, 0, 100).p99Ms()).isCloseTo(5, within(0.1));
    there.record(Measurements.Metric.PAGE, 1, 49, Measurements.FAILED_NANOS, 8);
    there.record(Measurements.Metric.PAGE, 1, 50, Measurements.FAILED_NANOS, 8);
    here.merge(there.pack());
    assertThat(here.spread(Measurements.Metric.PAGE, Measurements.BOTH, 0, 100).ms(99))
        .isCloseTo(5, within(0.1));
    assertThat(Report.worstWindow(here, 0, 100).p99Ms()).isEqualTo(Measurements.FAILED_MS);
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

  private static Answer timed(String timing) {
    return new Answer(200, new DefaultHttpHeaders().add("Server-Timing", timing), new byte[0], 0);
  }
}
