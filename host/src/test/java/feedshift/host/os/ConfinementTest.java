package feedshift.host.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfinementTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "4; 16; 0; {4, 5, 6, 7}",
        "4; 16; -2; {4, 5, 14, 15}",
        "0; 14; 2147483647; {1, 2, 3, 4}",
        "2; 6; 1; {2, 3, 4, 5}"
      })
  void aLargeMachineGivesAThirdOfTheAllowedCores(int from, int to, int place, String part) {
    BitSet allowed = new BitSet();
    allowed.set(from, to);
    assertThat(Confinement.partOf(allowed, place)).hasToString(part);
  }

  @Test
  void aThreadThatStartsMeanwhileGetsAllCoresBackForGood() throws Exception {
    BitSet all = Linux.allowedCores();
    Confinement confinement = new Confinement("a");
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      confinement.set(true);
      assertThat(thread.submit(Linux::allowedCores).get())
          .isEqualTo(Confinement.partOf(all, "a".hashCode()));

      confinement.end();
      confinement.set(true);

      assertThat(thread.submit(Linux::allowedCores).get()).isEqualTo(all);
    } finally {
      confinement.end();
    }
  }
}
