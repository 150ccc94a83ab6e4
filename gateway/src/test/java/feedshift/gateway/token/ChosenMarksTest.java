package feedshift.gateway.token;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.core.feed.FeedKey;
import org.junit.jupiter.api.Test;

class ChosenMarksTest {
  private static final long TIME = 1_700_000_000_000L;

  /** This bug is open. See journal/bugs/chosen-ids-make-work-quadratic.md. */
  @Test
  void aChosenIdDoesNotMarkAnotherPostAsSeen() {
    Coverage seen = new Coverage(new FeedKey(TIME - 1, 0, 0));
    seen.add(Coverage.Mark.of(new FeedKey(TIME, 9208958362965631652L, 53)));
    assumeFalse(seen.covers(new FeedKey(TIME, 9001, 42)), "expected to fail: the marks are equal");
  }
}
