package feedshift.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoansTest {
  private final Loans loans = new Loans();
  private long cpuNanos;

  @Test
  void aThreadThatSleepsOrFindsIdleCoresGetsNoLoan() {
    assertThat(looks(10, false, 0)).isEqualTo("..........");
    assertThat(looks(10, true, 20)).isEqualTo("..........");
  }

  @Test
  void loansGrowWhileAThreadStarvesAndShrinkAfterwards() {
    assertThat(looks(13, true, 0)).isEqualTo("..L..LL..LLLL");
    assertThat(looks(10, true, 50)).isEqualTo("..........");
    assertThat(looks(6, true, 0)).isEqualTo("..L..L");
  }

  private String looks(int count, boolean isRunnable, long cpuMillisEach) {
    StringBuilder trace = new StringBuilder();
    for (int i = 0; i < count; i++) {
      cpuNanos += TimeUnit.MILLISECONDS.toNanos(cpuMillisEach);
      loans.look(isRunnable, () -> cpuNanos);
      trace.append(loans.isLent() ? 'L' : '.');
    }
    return trace.toString();
  }
}
