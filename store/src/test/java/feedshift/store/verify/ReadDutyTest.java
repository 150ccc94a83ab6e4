package feedshift.store.verify;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.ShardPlan;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The node has two shards, and is the third of their row nodes. */
class ReadDutyTest {
  private static final int LIST = 0;
  private static final int SELF = 3;
  private static final int NONE = 0b00;
  private static final int FIRST = 0b01;
  private static final int BOTH = 0b11;

  private long now;
  private int[] holders = {LIST, 1, 2, SELF};
  private int[] barred = {};
  private final ReadDuty duty = new ReadDuty(node -> node != LIST, SELF, () -> now);

  @Test
  void aNodeThatTrailsIsSparedUntilItsLastCopyIsVerified() {
    now += TimeUnit.HOURS.toNanos(1);
    assertThat(isOnDuty(NONE, NONE)).isFalse();
    assertThat(isOnDuty(BOTH, NONE)).isFalse();
    assertThat(isOnDuty(BOTH, FIRST)).isFalse();
    assertThat(isOnDuty(BOTH, BOTH)).isTrue();
  }

  @Test
  void orUntilGatewaysStopKeepingAway() {
    assertThat(isOnDuty(BOTH, FIRST)).isFalse();
    now += TimeUnit.SECONDS.toNanos(61);
    assertThat(isOnDuty(BOTH, FIRST)).isTrue();
  }

  @Test
  void itIsNotSparedIfAShardHasOnlyOneOtherCopyToRead() {
    barred = new int[] {2};
    assertThat(isOnDuty(BOTH, FIRST)).isTrue();
  }

  @Test
  void norOnceTheMoveIsFinished() {
    holders = new int[] {1, 2, SELF};
    assertThat(isOnDuty(BOTH, FIRST)).isTrue();
  }

  @Test
  void aNodeThatServesStaysOnDutyWhileOneCopyIsRebuilt() {
    assertThat(isOnDuty(BOTH, BOTH)).isTrue();
    assertThat(isOnDuty(BOTH, FIRST)).isTrue();
  }

  @Test
  void aRollbackEndsTheDuty() {
    assertThat(isOnDuty(BOTH, BOTH)).isTrue();
    assertThat(isOnDuty(NONE, BOTH)).isFalse();
  }

  private boolean isOnDuty(long served, long verified) {
    return duty.update(
        BitSet.valueOf(new long[] {served}),
        BitSet.valueOf(new long[] {verified}),
        _ -> new ShardPlan(holders, barred, true, false, 0, 0));
  }
}
