package feedshift.harness.history;

import static feedshift.harness.history.Exchange.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The west lacks a post that the east saved ten seconds ago. */
class BehindHeaderTest {
  private static final Event POST = new Event(1, 10, 500, Event.Type.CHECKIN, 7, 0, 0, "", "");
  private static final String POSTS = "/v1/users/1/posts";

  @ParameterizedTest
  @CsvSource({
    "PARTITION, , true, true",
    "PARTITION, , false, false",
    "OUTAGE, , false, false",
    "STALL, 0, true, true",
    "STALL, 0, false, false",
    "STALL, 1, true, false",
    "MINORITY, , true, false"
  })
  void onlyAPartedSideMayBeStaleAndItMustSaySo(
      Fault.Reach reach, Integer dc, boolean saysSo, boolean isRight) {
    Reply saved = ModelCluster.reply(200, "{\"saved\":1,\"duplicates\":0}", "s");
    Reply empty = ModelCluster.read(POSTS, List.of(), "s");
    Map<String, String> headers = new HashMap<>(empty.headers());
    if (saysSo) {
      headers.put("Feedshift-Behind", "10");
    }
    History history =
        new History(
            List.of(
                new Exchange(Call.post(0, POST.toJson(false)), "east", 0, 1000, saved),
                new Exchange(
                    Call.get(1, POSTS),
                    "west",
                    10 * SECOND,
                    10 * SECOND + 1000,
                    new Reply(200, headers, empty.body()))),
            List.of(new Fault("any", reach, 0, 20 * SECOND, dc)));
    assertThat(
            Checker.check(history).stream()
                .filter(verdict -> !verdict.held())
                .map(Verdict::promise))
        .isEqualTo(isRight ? List.of() : List.of(Promise.FRESH_ABROAD));
  }
}
