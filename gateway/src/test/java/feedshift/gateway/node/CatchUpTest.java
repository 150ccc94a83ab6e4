package feedshift.gateway.node;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.CatchUpTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The other side saves a thousand events a second, and the link returns after a minute. */
class CatchUpTest {
  private static final long SECOND = 1_000_000_000;
  private static final int NEVER = -1;

  @ParameterizedTest
  @ValueSource(ints = {1500, 2000, 4300, 7000})
  void oneThatGainsHalfASecondEachSecondIsNeverLate(int shownPerSecond) {
    assertThat(firstLateSecond(shownPerSecond)).isEqualTo(NEVER);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500, 1000})
  void oneThatGainsNothingHasOnlyThePromisedTime(int shownPerSecond) {
    assertThat(firstLateSecond(shownPerSecond)).isEqualTo(10);
  }

  @Test
  void oneThatGainsTooLittleIsLateLongBeforeItsEnd() {
    assertThat(firstLateSecond(1240)).isEqualTo(18);
  }

  /** Each of these ends within two minutes, as one that gains half a second each second does. */
  @ParameterizedTest
  @CsvSource({"500, 0", "1100, 0", "750, 250"})
  void oneAfterAFloodThatHasEndedOrIsSlowedIsNeverLate(int shownPerSecond, int savedPerSecond) {
    assertThat(firstLateSecond(shownPerSecond, savedPerSecond)).isEqualTo(NEVER);
  }

  @ParameterizedTest
  @CsvSource({"240, 0", "490, 250"})
  void unlessItWouldNeedFarLonger(int shownPerSecond, int savedPerSecond) {
    assertThat(firstLateSecond(shownPerSecond, savedPerSecond)).isEqualTo(18);
  }

  @ParameterizedTest
  @CsvSource({"600, true", "200, false"})
  void aGatewayThatStartsMeanwhileJudgesTheRestAlike(int shownPerSecond, boolean isInTime) {
    CatchUp catchUp = new CatchUp(new CatchUpTimes(-60_000, 0, 12_000, -48_000, 23_000));
    catchUp.saved(20 * SECOND, 60_000);

    assertThat(catchUp.deadline(12_000 + 10L * shownPerSecond) >= 30 * SECOND).isEqualTo(isInTime);
  }

  private static int firstLateSecond(long shownPerSecond) {
    return firstLateSecond(shownPerSecond, 1000);
  }

  /** The second rate is the other side's after the link has returned. */
  private static int firstLateSecond(long shownPerSecond, long savedPerSecond) {
    CatchUp catchUp = new CatchUp(-60 * SECOND, 0, 0);
    for (int second = 0; second * shownPerSecond < 60_000 + second * savedPerSecond; second++) {
      catchUp.saved(second * SECOND, 60_000 + second * savedPerSecond);
      if (catchUp.deadline(second * shownPerSecond) < second * SECOND) {
        return second;
      }
    }
    return NEVER;
  }
}
