package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Layout;
import feedshift.engine.Store;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepChecksumsTest {
  private final Layout layout =
      new Layout(new ClusterConfig(1, "app", "admin", "secret", 1, 1, 3, 20, 0, 0, List.of()));
  private final Store store = ViewsRig.listStore(new SimWorld(1).host(0));
  private final ShardReplica copy = new ShardReplica(0, store, new long[2]);

  @Test
  void oneRangeFromAnEarlierReleaseMarksACopyForGood() {
    step(1, true);
    assertThat(copy.isCurrent).isTrue();

    step(2, false);
    step(3, true);

    assertThat(copy.isCurrent).isFalse();
    assertThat(Mark.decode(Mark.of(store, layout).encodeFor(5), layout).isCurrent()).isFalse();
  }

  @Test
  void theFilesOfAnEarlierReleaseAreNotCurrent() {
    step(1, true);
    byte[] mark = store.position();

    assertThat(Mark.decode(mark, layout).isCurrent()).isTrue();
    assertThat(Mark.decode(Arrays.copyOf(mark, mark.length - 1), layout).isCurrent()).isFalse();
  }

  @Test
  void aResumedFetchIsAsCurrentAsItWasWhenSaved() {
    StepChecksums resumed = new StepChecksums(layout, new long[2]);
    resumed.restore(resumed.state(), true);
    assertThat(Mark.decode(resumed.markAfter(copy), layout).isCurrent()).isTrue();

    resumed.restore(resumed.state(), false);
    assertThat(Mark.decode(resumed.markAfter(copy), layout).isCurrent()).isFalse();
  }

  private void step(long to, boolean isCurrent) {
    var unknown = new LogApi.Checksums(0, 0);
    var ends = new LogApi.Ends(unknown, unknown, isCurrent);
    StepChecksums step = new StepChecksums(layout, new long[] {to - 1, 0});
    step.add(
        0,
        new LogApi.Changes(
            new LogApi.Place(to, 0), new byte[0], List.of(), List.of(), 0, null, ends));
    store.append(store.newRun(0, Pacer.NONE).finish(), step.markAfter(copy));
  }
}
