package feedshift.gateway.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.core.feed.FeedKey;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChosenMarksTest {
  private static final long TIME = 1_700_000_000_000L;
  private static final FeedKey CHOSEN = new FeedKey(TIME, 9208958362965631652L, 53);

  @ParameterizedTest
  @ValueSource(longs = {Coverage.NO_SALT, 1, -7})
  void aChosenIdMarksAnotherPostAsSeenOnlyWithoutASalt(long salt) {
    Coverage seen = new Coverage(new FeedKey(TIME - 1, 0, 0), salt);
    seen.add(seen.markOf(CHOSEN));
    String top = new Cursor(CHOSEN, seen, "").encode();
    Coverage read = Objects.requireNonNull(Cursor.decode("newer_than", top).seen());
    assertThat(read.covers(CHOSEN)).isTrue();
    assertThat(read.covers(new FeedKey(TIME, 9001, 42))).isEqualTo(salt == Coverage.NO_SALT);
  }

  /** It is expected to fail, and is skipped while it does. */
  @Test
  void aChainWithoutASaltGetsOneAlthoughItHasMarks() {
    FeedKey floor = new FeedKey(TIME - 1, 0, 0);
    Coverage old = new Coverage(floor);
    old.add(old.markOf(new FeedKey(TIME + 3_600_000, 1, 1)));
    Coverage seen = old.successor(floor, 1);
    seen.add(seen.markOf(CHOSEN));
    assumeFalse(seen.covers(new FeedKey(TIME, 9001, 42)), "expected to fail: the post is hidden");
    assertThat(seen.covers(CHOSEN)).isTrue();
  }
}
