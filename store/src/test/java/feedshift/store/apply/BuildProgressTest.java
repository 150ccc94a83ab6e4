package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildProgressTest {
  private long written = 5_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1, 20})
  void itRisesWithEachPieceOfWorkHoweverWrongTheExpectedSizeIs(double timesExpected) {
    Spool spool = new Spool(1, Workspace.IN_MEMORY, Long.MAX_VALUE);
    for (int slice = 0; slice < 10; slice++) {
      spool.add(List.of(new byte[100]));
    }
    BuildProgress build = new BuildProgress(spool.of(0), 0, () -> written, 10_000);
    List<Double> shares = new ArrayList<>();

    build.forEach(_ -> shares.add(build.share()));
    for (int piece = 0; piece < 10; piece++) {
      written += (long) (1000 * timesExpected);
      shares.add(build.share());
    }

    assertThat(shares).startsWith(0.0).isSorted().doesNotHaveDuplicates();
    assertThat(shares.getLast()).isStrictlyBetween(timesExpected < 1 ? 0.6 : 0.9, 1.0);
  }
}
