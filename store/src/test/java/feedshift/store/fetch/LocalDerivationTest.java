package feedshift.store.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.engine.RunsSnapshot;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.simhost.SimWorld;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.RangeEvents;
import feedshift.views.directory.PostDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A relay fetches a range of one check-in, and must end up with the changes that the log derives.
 */
class LocalDerivationTest {
  private static final Sharding SHARDING = new Sharding(2, 1);
  private static final Place FROM = new Place(0, 5);
  private static final Place TO = new Place(0, 6);

  private final Changes derived;
  private final Changes packed;

  LocalDerivationTest() {
    ByteWriter bytes = new ByteWriter();
    new Event(1, 2, 1_700_000_000_000L, EventType.CHECKIN, 7, 0, 0, null, null).write(bytes);
    EventView event = new EventView().wrap(bytes.array(), 0, bytes.size());
    PostDirectory directory = new PostDirectory(new RunsSnapshot(List.of()));

    ChangeWriter writer = new ChangeWriter(SHARDING, directory, FROM, TO);
    writer.add(event, Dc.WEST, 5, true);
    ChangeSet changes = writer.finish();
    derived =
        new Changes(TO, changes.headers(), List.of(changes.shards()), List.of(), 2).withChecksums();

    RangeEvents events = new RangeEvents(directory.siblingsWithin(FROM, TO, 1).byStream(), false);
    events.add(event, Dc.WEST, 5, true);
    packed = Changes.underived(TO, events.finish(), List.of(), 2, null);
  }

  @Test
  void theRelayDerivesTheEvents() {
    assertThat(fetchFrom(packed)).containsExactly(true);
  }

  @Test
  void aLogOfAnEarlierReleaseDerivesThemItself() {
    assertThat(fetchFrom(derived)).containsExactly(true);
  }

  @Test
  void eventsThatChangeInTheRelaysMemoryAreLeftToTheLog() {
    packed.events().getLast()[5]++;
    assertThat(fetchFrom(packed)).containsExactly(true, false);
  }

  /** Takes the log's answer to a query that takes events. Returns whether each query did. */
  private List<Boolean> fetchFrom(Changes answer) {
    List<Boolean> asked = new ArrayList<>();
    ChangeSource log =
        (query, _, onChanges, _) -> {
          asked.add(query.takesEvents());
          onChanges.accept(query.takesEvents() ? answer : derived);
        };
    SimWorld world = new SimWorld(1);
    Host host = world.host(0);
    Loop loop = host.newLoop("store");
    List<Changes> received = new ArrayList<>();
    var query = new ChangesQuery(0, FROM, TO, new int[] {0, 1}, true);

    loop.execute(() ->
        new LocalDerivation(host, loop, SHARDING, log, host.workers())
            .fetch(query, () -> true, received::add, () -> {}));
    world.runFor(Duration.ofSeconds(1));

    assertThat(received).singleElement().usingRecursiveComparison().isEqualTo(derived);
    return asked;
  }
}
