package feedshift.gateway.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private static int firstLateSecond(long shownPerSecond) {
    CatchUp catchUp = new CatchUp(-60 * SECOND, 0, 0);
    for (int second = 0; second * shownPerSecond < (60 + second) * 1000L; second++) {
      catchUp.saved(second * SECOND, (60 + second) * 1000L);
      if (catchUp.deadline(second * shownPerSecond) < second * SECOND) {
        return second;
      }
    }
    return NEVER;
  }
}
