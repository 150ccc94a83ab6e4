package feedshift.store.space;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.RunBuilder;
import feedshift.liststore.ListStore;
import feedshift.liststore.Pages;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.store.copies.ShardReplica;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompactionPauseTest {
  private static final ListBudget BUDGET = new ListBudget(12 << 20);
  private static final long MILLIS = 1_000_000;

  private final ListStore store = new ListStore(new Pages(new SimWorld(1).host(0), BUDGET, 1));
  private final ShardReplica copy = new ShardReplica(0, store, new long[2]);
  private final CompactionPause pause = new CompactionPause(BUDGET, 0);
  private long now;
  private long filled;
  private long emptied;

  @Test
  void aFastImportOfDeletesIsPausedBeforeItHasUsedTheReserve() {
    fillTo(0.99);
    assertThat(isOnAfter(0, 0)).isFalse();

    deleteFromFeeds(60);
    assertThat(store.bytesWithVoids()).isLessThan(BUDGET.roomBytes() + BUDGET.reserveBytes() / 4);
    assertThat(isOnAfter(100, 0)).isTrue();
    assertThat(isOnAfter(400, 3)).isTrue();
    assertThat(isOnAfter(101, 4)).isFalse();

    deleteFromFeeds(60);
    assertThat(isOnAfter(10, 5)).as("before it has applied what had waited").isFalse();
    copy.publish(new Cut(4, copy.positions, new int[1]), ChangedFeeds.NONE, 0);
    assertThat(isOnAfter(10, 5)).isTrue();
  }

  @Test
  void aPauseDoesNotAddToALag() {
    fillTo(0.99);
    deleteFromFeeds(60);
    assertThat(isOnAfter(100, 3)).isFalse();
    assertThat(pause.isNeeded()).isTrue();
  }

  @Test
  void aStoreWithRoomIsNotPaused() {
    fillTo(0.7);
    deleteFromFeeds(60);
    assertThat(isOnAfter(100, 0)).isFalse();
  }

  private boolean isOnAfter(long millis, long newestCut) {
    now += millis * MILLIS;
    pause.update(List.of(copy), newestCut, now);
    return pause.isOn();
  }

  private void fillTo(double fullness) {
    copy.isLive = true;
    while (store.bytes() < fullness * BUDGET.roomBytes()) {
      append(filled++, 1500, false);
    }
    isOnAfter(0, 0);
    isOnAfter(60_000, 0);
  }

  private void deleteFromFeeds(int feeds) {
    for (int feed = 0; feed < feeds; feed++) {
      append(emptied++, 200, true);
    }
  }

  private void append(long feed, int posts, boolean areRemovals) {
    try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
      RowWriter writer = new RowWriter().start(feed, new Markers(), run.table(FeedTables.HOME));
      for (int post = posts; post > 0; post--) {
        // Such an entry takes about 13 bytes, packed or not.
        long random = Bytes.mix(post) >>> 1;
        writer.add((long) post << 15, random, 1, (int) random & 0xffffff, areRemovals);
      }
      writer.finish();
      store.append(run.finish(), new byte[] {1});
    }
  }
}
