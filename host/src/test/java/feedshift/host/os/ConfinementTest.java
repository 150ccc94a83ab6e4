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
        "4; 20; 0; {4, 5, 6, 7, 8}",
        "4; 20; -2; {4, 5, 6, 18, 19}",
        "0; 18; 2147483647; {1, 2, 3, 4, 5, 6}"
      })
  void aPartIsOfTheAllowedCores(int from, int to, int place, String part) {
    BitSet allowed = new BitSet();
    allowed.set(from, to);
    assertThat(Confinement.partOf(allowed, place)).hasToString(part);
  }

  /** The kernel ignores cores that the machine lacks, so a small one can pass for a large one. */
  @Test
  void aThreadThatStartsMeanwhileGetsAllCoresBackForGood() throws Exception {
    BitSet real = Linux.allowedCores();
    BitSet all = (BitSet) real.clone();
    all.set(4000, 4016);
    BitSet part = Confinement.partOf(all, -3);
    part.and(real);
    Confinement confinement = new Confinement(all, -3);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      confinement.set(true);
      assertThat(thread.submit(Linux::allowedCores).get()).isEqualTo(part);

      confinement.end();
      confinement.set(true);

      assertThat(thread.submit(Linux::allowedCores).get()).isEqualTo(real);
    } finally {
      confinement.end();
    }
  }
}
