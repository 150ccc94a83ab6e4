package feedshift.harness.history;

import static feedshift.harness.history.Exchange.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link is cut for the first minute, and the west reads afterwards. Times are in seconds. */
class CatchUpsTest {
  private static final Event POST = new Event(1, 10, 500, Event.Type.CHECKIN, 7, 0, 0, "", "");
  private static final Call READ = Call.get(1, "/v1/users/1/posts");
  private static final Call WRITE = Call.post(0, POST.toJson(false));
  private static final Reply SAVED = ModelCluster.reply(200, "{\"saved\":1,\"duplicates\":0}", "s");
  private static final Reply REFUSED = ModelCluster.reply(503, "{}", "s");
  private static final Reply EMPTY = ModelCluster.read(READ.path(), List.of(), "s");

  private final List<Exchange> exchanges = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "PARTITION, 45, 69, 69, true",
    "PARTITION, 45, 71, 71, false",
    "OVERLOADED_PARTITION, 1, 69, 69, true",
    "OVERLOADED_PARTITION, 1, 71, 71, false",
    "OVERLOADED_PARTITION, 45, 92, 48, true",
    "OVERLOADED_PARTITION, 45, 92, 46, false",
    "OVERLOADED_PARTITION, 45, 94, 50, false",
    "OVERLOADED_PARTITION, 150, 162, 13, true",
    "OVERLOADED_PARTITION, 150, 164, 15, false",
    "OVERLOADED_PARTITION, 181, 185, 5, false"
  })
  void anAnswerMayLackAPostOnlyWhileTheSideGainsAndSaysHowFarBehindItIs(
      Fault.Reach reach, int savedAt, int readAt, int saidBehind, boolean isRight) {
    add(savedAt, WRITE, SAVED);
    add(readAt, READ, behindBy(saidBehind));
    assertThat(broken(reach)).isEqualTo(isRight ? List.of() : List.of(Promise.FRESH_ABROAD));
  }

  @Test
  void aStaleAnswerNeedsTheHeader() {
    add(45, WRITE, SAVED);
    add(80, READ, EMPTY);
    assertThat(broken(Fault.Reach.OVERLOADED_PARTITION)).containsExactly(Promise.FRESH_ABROAD);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void aSideThatHasCaughtUpMayNotFallBehindAgain(int freshSide, boolean isRight) {
    add(75, Call.get(freshSide, READ.path()), EMPTY);
    add(80, WRITE, SAVED);
    add(85, READ, behindBy(6));
    assertThat(broken(Fault.Reach.OVERLOADED_PARTITION))
        .isEqualTo(isRight ? List.of() : List.of(Promise.FRESH_ABROAD));
  }

  @Test
  void anOverloadExcusesNoRefusal() {
    add(30, WRITE, REFUSED);
    add(80, READ, REFUSED);
    assertThat(broken(Fault.Reach.OVERLOADED_PARTITION))
        .containsExactly(Promise.WRITES_TAKEN, Promise.READS_SERVED);
  }

  @ParameterizedTest
  @CsvSource({"80, true", "100, false"})
  void aSessionWaitsOnlyUntilTheCatchUpEnds(int refusedAt, boolean isRight) {
    add(90, READ, EMPTY);
    add(refusedAt, READ.inSession(1, "s"), REFUSED);
    assertThat(broken(Fault.Reach.OVERLOADED_PARTITION))
        .isEqualTo(isRight ? List.of() : List.of(Promise.READS_SERVED));
  }

  private static Reply behindBy(int seconds) {
    Map<String, String> headers = new HashMap<>(EMPTY.headers());
    headers.put("Feedshift-Behind", Integer.toString(seconds));
    return new Reply(200, headers, EMPTY.body());
  }

  private void add(int second, Call call, Reply reply) {
    exchanges.add(new Exchange(call, "gateway", second * SECOND, second * SECOND + 1000, reply));
  }

  private List<Promise> broken(Fault.Reach reach) {
    return Checker.check(new History(exchanges, List.of(new Fault("cut", reach, 0, 60 * SECOND))))
        .stream()
        .filter(verdict -> !verdict.held())
        .map(Verdict::promise)
        .toList();
  }
}
