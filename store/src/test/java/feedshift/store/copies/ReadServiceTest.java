package feedshift.store.copies;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.Cut;
import feedshift.core.api.CutIdentity;
import feedshift.core.api.StoreApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.feed.FeedKind;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.Packing;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.simhost.SimWorld;
import feedshift.store.serve.ReadService;
import feedshift.views.feeds.ChangedFeeds;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReadServiceTest {
  private final SimWorld world = new SimWorld(1);
  private final Layout layout =
      new Layout(new ClusterConfig(1, "app", "admin", "secret", 1, 1, 3, 20, 0, 0, List.of()));
  private final Host host = world.host(0);
  private final Loop loop = host.newLoop("store");
  private final Copies copies =
      new Copies(
          loop,
          layout,
          () -> new ListStorage(host, new ListBudget(64 << 20), 1, () -> Packing.Level.WHOLE));
  private final ReadService reads =
      new ReadService(new StoreNode(host, loop, layout, Role.LIST), copies);

  @Test
  void aRowIsNotVouchedForAcrossSkippedCuts() {
    publish(10, 11, 15, 16);
    assertThat(feedAt(10).validThrough()).isEqualTo(11);
    assertThat(feedAt(15).validThrough()).isEqualTo(16);
  }

  @Test
  void aBarredCopyAnswersNothing() {
    publish(10);
    reads.bar(BitSet.valueOf(new long[] {1}));
    assertThatThrownBy(() -> feedAt(10)).hasMessageContaining("not verified");
    reads.bar(new BitSet());
    assertThat(feedAt(10).entries()).isEmpty();
  }

  @Test
  void aShadowReadPassesNoFenceAndOpensNone() {
    publish(10);
    reads.bar(BitSet.valueOf(new long[] {1}));
    var elsewhere =
        new StoreApi.FeedQuery(99, 2, FeedKind.HOME, 7, new StoreApi.Stretch(null, 10), List.of());
    var shadows = new StoreApi.Shadows(new int[] {0}, List.of(elsewhere), List.of(), List.of());
    assertThat(world.call(1, 0, StoreApi.SHADOW, shadows)).isEqualTo(Method.NONE);
    assertThatThrownBy(() -> feedAt(10)).hasMessageContaining("not verified");
  }

  @Test
  void aCutWithTheSameNumberAndOtherPositionsIsNotAnswered() {
    publish(10, 11);
    Cut same = new Cut(11, new long[2], new int[] {1});
    Cut other = new Cut(11, new long[] {0, 1}, new int[] {1});
    assertThat(feedAt(11, new CutIdentity(0, same.fingerprint())).entries()).isEmpty();
    assertThatThrownBy(() -> feedAt(11, new CutIdentity(0, other.fingerprint())))
        .hasMessageContaining("another history");
    assertThat(feedAt(10).holdsAt(same)).isTrue();
    assertThat(feedAt(10).holdsAt(other)).isFalse();
  }

  private void publish(long... cuts) {
    copies.keepOnly(BitSet.valueOf(new long[] {1}));
    for (long cut : cuts) {
      copies
          .all()
          .getFirst()
          .publish(new Cut(cut, new long[2], new int[] {1}), ChangedFeeds.NONE, 0);
    }
  }

  private StoreApi.FeedRow feedAt(long cut) {
    return feedAt(cut, null);
  }

  private StoreApi.FeedRow feedAt(long cut, @Nullable CutIdentity identity) {
    return world.call(
        1,
        0,
        StoreApi.FEED,
        new StoreApi.FeedQuery(
            cut,
            1,
            FeedKind.HOME,
            7,
            new StoreApi.Stretch(null, 10),
            List.of(),
            identity,
            StoreApi.FeedQuery.NO_VIEWER,
            false));
  }
}
