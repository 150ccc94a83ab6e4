package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.views.Tables;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row store samples its files for garbage, which merges some of their feeds. */
class SurveyTest {
  private static final long AUTHOR = 5;

  private final SimWorld world = new SimWorld(1);
  private final List<DamagedData> damage = new ArrayList<>();
  private final RowStore store =
      RowStore.open(
          world.host(0),
          world.disk(0),
          Tables.all(),
          new RowStore.Options(1 << 20, Duration.ofSeconds(30), () -> Pacer.NONE, damage::add));

  @Test
  void anUnfollowInMemoryBetweenTwoFollowsInFilesIsNoDamage() {
    append(Long.MAX_VALUE, new Markers(), 100);
    // The first survey passes, and the next is due with the next file.
    world.runFor(Duration.ofMinutes(15));

    append(0, new Markers().add(AUTHOR, 0, true), 0);
    append(Long.MAX_VALUE, new Markers(), 100);
    world.runFor(Duration.ofMinutes(15));

    assertThat(damage).isEmpty();
  }

  private void append(long expectedBytes, Markers markers, int posts) {
    try (RunBuilder run = store.newRun(expectedBytes, Pacer.NONE)) {
      RowWriter feed = new RowWriter().start(1, markers, run.table(FeedTables.HOME));
      for (int post = posts; post > 0; post--) {
        feed.add(1_700_000_000_000L + post, post, AUTHOR, 0, false);
      }
      feed.finish();
      store.append(run.finish(), new byte[] {1});
    }
  }
}
