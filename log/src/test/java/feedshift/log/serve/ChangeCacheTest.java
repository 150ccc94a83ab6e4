package feedshift.log.serve;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Sharding;
import feedshift.views.changes.ChangeSet;
import org.junit.jupiter.api.Test;

class ChangeCacheTest {
  private static final int LARGE = 1 << 20;
  private static final int SMALL = 100 << 10;

  private final ChangeCache cache = new ChangeCache(10 << 20);
  private int derivations;

  @Test
  void aNodeThatTrailsAnImportGetsTheOthersCutsOneByOne() {
    ask(0, 10, LARGE);
    ask(10, 11, SMALL);
    ask(11, 20, LARGE);

    assertThat(ask(0, 30, LARGE)).isEqualTo(10);
    assertThat(ask(10, 30, LARGE)).isEqualTo(11);
    assertThat(ask(11, 30, LARGE)).isEqualTo(20);
    assertThat(derivations).isEqualTo(3);
    assertThat(ask(20, 30, LARGE)).isEqualTo(30);
  }

  @Test
  void noAnswerPassesTheEndOfItsRange() {
    ask(0, 10, LARGE);

    assertThat(ask(0, 5, LARGE)).isEqualTo(5);
  }

  @Test
  void theSmallCutsOfLiveTrafficAreDerivedTogether() {
    ask(0, 10, SMALL);

    assertThat(ask(0, 30, LARGE)).isEqualTo(30);
  }

  @Test
  void aPartLeavesWithItsRange() {
    for (int cut = 0; cut < 12; cut++) {
      ask(cut, cut + 1, LARGE);
    }

    assertThat(ask(0, 30, LARGE)).isEqualTo(30);
  }

  /** Returns how far the answer reaches. */
  private long ask(long from, long to, int bytes) {
    Place end = new Place(to, 0);
    var range = new ChangeCache.Range(0, new Place(from, 0), end, new Sharding(1, 0), null);
    var checksums = new LogApi.Checksums(0, 0);
    ChangeCache.Derived derived = cache.getFirstPart(range);
    if (derived == null) {
      derivations++;
      var changes = new ChangeSet(new byte[bytes], new byte[0][]);
      derived = new ChangeCache.Derived(end, changes, new LogApi.Ends(checksums, checksums));
      cache.put(range, derived);
    }
    return derived.reached().east();
  }
}
