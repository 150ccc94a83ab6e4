package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.engine.RunBuilder;
import feedshift.engine.Store;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import feedshift.views.feeds.FeedTables;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restart makes of a verified shard's folder. */
class RowStorageTest {
  static final Layout LAYOUT =
      new Layout(
          new ClusterConfig(
              1,
              "app",
              "admin",
              "secret",
              1,
              1,
              3,
              20,
              0,
              0,
              List.of(
                  new ClusterConfig.Node(
                      "row",
                      Dc.EAST,
                      List.of(Role.ROW),
                      "localhost",
                      1,
                      0,
                      null,
                      "row",
                      2,
                      256,
                      0))));

  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = world.disk(0);
  private Storage storage;
  private Store store;

  @BeforeEach
  void saveAVerifiedShard() {
    open();
    try (RunBuilder run = store.newRun(Long.MAX_VALUE, Pacer.NONE)) {
      run.table(FeedTables.RATINGS).add(1, 0, new byte[] {2, 2}, 0, 2);
      store.append(run.finish(), Mark.encode(new long[] {1, 0}, 1));
    }
    storage.vouchFor(0);
    world.runFor(Duration.ofMinutes(1));
    store.close();
  }

  private void open() {
    Host host = world.host(0);
    storage =
        Storage.open(Role.ROW, host, LAYOUT, new Throttle(host), new LogReserve(host, LAYOUT));
    store = storage.open(0, _ -> {});
  }

  @Test
  void aWholeShardStaysVerified() {
    open();

    assertThat(store.position()).isNotEmpty();
    assertThat(storage.isVouched(0)).isTrue();
  }

  @Test
  void aShardThatLostItsManifestIsNoLongerVerified() {
    disk.folder("rows").folder("shard-0").delete("manifest");
    open();

    assertThat(store.position()).isEmpty();
    assertThat(storage.isVouched(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows/shard-0/manifest", "rows/shard-0/0.rows"})
  void aShardWithABadSectorStartsEmpty(String file) {
    disk.failReads(file, disk.size(file) - 1, 1);
    open();

    assertThat(store.position()).isEmpty();
    assertThat(storage.isVouched(0)).isFalse();
  }
}
