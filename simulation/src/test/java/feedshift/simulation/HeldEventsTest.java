package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An abandoned side's events beyond its last cut wait for an operator, or for a refill. */
class HeldEventsTest {
  private static final String FEED = "/v1/restaurants/" + App.RESTAURANT + "/feed";

  private final ErasureRun run = ErasureRun.start();
  private final Cluster cluster = run.cluster();
  private final App app = run.app();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEventOfNoKnownCutWaitsForAnOperatorOrARefill(boolean refills) {
    app.save(WEST, app.photo(AUTHOR, 1));
    run.seconds(2);
    // The west's cuts stop reaching the east, and then the log does too.
    run.world().setLoss((_, _, method) -> method.equals("home_cuts"));
    run.seconds(2);
    app.save(WEST, app.photo(CROWD, 2));
    run.seconds(1);
    cluster.cutLink();
    app.save(WEST, app.photo(CROWD + 1, 3));
    run.abandonTheWest();

    assertThat(idsIn(EAST)).containsExactly("1");
    assertHeldBack(1);
    cluster.kill(cluster.nodes(EAST));
    cluster.start(cluster.nodes(EAST));
    cluster.vouch(EAST);
    assertThat(idsIn(EAST)).containsExactly("1");
    assertHeldBack(1);

    if (refills) {
      run.world().setLoss((_, _, _) -> false);
      run.world().heal();
      run.refillTheWest();
      run.seconds(3);
      assertThat(idsIn(EAST)).containsExactly("3", "2", "1");
    } else {
      run.showRest();
      assertThat(idsIn(EAST)).containsExactly("2", "1");
    }
    assertHeldBack(0);
  }

  @Test
  void aResentEventCountsAtOnceAndOnlyOnce() {
    holdBack(List.of(app.photo(AUTHOR, 1)));
    app.save(EAST, app.photo(AUTHOR, 1));
    run.seconds(1);
    assertThat(app.counter(EAST, Scenario.OF_AUTHOR, "photos")).isOne();
    run.showRest();
    assertThat(app.counter(EAST, Scenario.OF_AUTHOR, "photos")).isOne();
  }

  @Test
  void aPurgeErasesAHeldPostThatTheSurvivorHasDeleted() {
    cluster.kill(cluster.nodes(WEST, Role.CONTROL));
    run.post(WEST);
    run.seconds(1);
    run.abandonTheWest();
    run.delete(EAST);
    assertThat(Purges.search(cluster, EAST)).isNotEmpty();
    Purges.purge(cluster, app, EAST);
    assertThat(Purges.search(cluster, EAST)).isEmpty();

    run.showRest();
    assertThat(idsIn(EAST)).isEmpty();
    assertThat(app.counter(EAST, "/v1/users/" + CROWD, "reviews")).isOne();
    assertThat(app.counter(EAST, "/v1/users/" + CROWD, "deletes")).isOne();
    Purges.await(cluster, app, EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aPurgeEndsBesideHeldDeletesAndCoversThemOnceTheyAreShown() {
    run.post(WEST);
    run.seconds(1);
    cluster.kill(cluster.nodes(WEST, Role.CONTROL));
    run.delete(WEST);
    run.seconds(1);
    run.abandonTheWest();
    Purges.purge(cluster, app, EAST);
    assertThat(app.get(EAST, "/v1/users/" + CROWD + "/posts/1").text()).contains(Purges.text(0));

    run.showRest();
    Purges.await(cluster, app, EAST);
    run.assertNoText(EAST);
  }

  /** After five minutes alone, a chain would otherwise pass over the time of the held post. */
  @Test
  void aChainOfRefreshesShowsAHeldPostHoweverLateItComes() {
    run.seconds(12);
    holdBack(List.of(checkinOfNow(1)));
    run.seconds(320);
    app.save(EAST, checkinOfNow(2));
    run.seconds(3);
    String refresh = FEED + "?newer_than=" + app.get(EAST, FEED).json().required("top").asString();

    run.showRest();
    assertThat(app.get(EAST, refresh).json().findValuesAsString("id")).containsExactly("1");
  }

  private void holdBack(List<String> events) {
    cluster.kill(cluster.nodes(WEST, Role.CONTROL));
    app.save(WEST, events);
    run.seconds(1);
    run.abandonTheWest();
    assertHeldBack(events.size());
  }

  private void assertHeldBack(long events) {
    run.seconds(1);
    assertThat(run.admin(EAST, "migration").json().path("held_back").asLong(0)).isEqualTo(events);
    assertThat(run.admin(EAST, "export").headerMap().get("Feedshift-Held-Back"))
        .isEqualTo(events == 0 ? null : Long.toString(events));
  }

  private List<String> idsIn(Dc dc) {
    return app.get(dc, FEED).json().findValuesAsString("id");
  }

  private String checkinOfNow(long id) {
    return "{\"actor\":%d,\"id\":%d,\"time\":%d,\"type\":\"checkin\",\"restaurant\":%d}"
        .formatted(AUTHOR, id, cluster.wallMillis(), App.RESTAURANT);
  }
}
