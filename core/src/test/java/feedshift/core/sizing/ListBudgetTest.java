package feedshift.core.sizing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListBudgetTest {
  @ParameterizedTest
  @CsvSource({
    "64, 35",
    "400, 220",
    "568, 312",
    "853, 597",
    "2000, 1400",
    "6144, 4300",
    "13926, 11366",
    "82560, 80000"
  })
  void everyNodeHasMoreRoomThanInRelease030(long nodeMib, long roomThenMib) {
    ListBudget budget = new ListBudget(nodeMib << 20);
    assertThat(budget.roomBytes() >> 20).isGreaterThan(roomThenMib);
    assertThat(budget.roomForDeletesBytes())
        .isStrictlyBetween(budget.roomBytes(), budget.budgetBytes());
    assertThat(budget.heapBytes() + budget.budgetBytes()).isEqualTo(nodeMib << 20);
  }

  @ParameterizedTest
  @CsvSource({"3481, 4096, 3123", "3123, 4096, 3123", "1000, 4096, 1000", "870, 1024, 460"})
  void itTakesNoMoreThanItsMachineCanGive(long settingMib, long machineMib, long takenMib) {
    assertThat(new ListBudget(settingMib << 20).within(machineMib << 20).nodeBytes())
        .isEqualTo(takenMib << 20);
  }
}
