package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.core.api.CutNotesApi;
import feedshift.core.api.HotSetApi;
import feedshift.core.config.Role;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The survivor takes a refill's returning events in small cuts, in the order of their home. */
class RefillStepsTest {
  private static final int BATCH = 100;
  private static final int EACH = 3000;
  private static final int MOST_IN_FIRST_CUT = 1500;

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(16 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final long first = Scenario.CROWD;
  private final long second =
      LongStream.iterate(first, user -> user + 1)
          .filter(user -> cluster.layout.partitionOf(user) != cluster.layout.partitionOf(first))
          .findFirst()
          .orElseThrow();

  @Test
  void theyEnterInSmallCutsAndFailNoRead() {
    part();
    saveInTurns(0);

    assertThat(refillAndCountFirstCut()).isLessThan(MOST_IN_FIRST_CUT);
  }

  @Test
  void oneOldLogOfEachPartitionIsEnough() {
    part();
    saveInTurns(0);
    int[] logs = cluster.nodes(WEST, Role.LOG);
    for (int partition = 0; partition < cluster.layout.partitions(); partition++) {
      world.disk(logs[0]).folder("log-" + partition).delete("cuts");
      world.disk(logs[1]).failReads("log-" + partition + "/cuts", 0, Integer.MAX_VALUE);
    }

    assertThat(refillAndCountFirstCut()).isLessThan(MOST_IN_FIRST_CUT);
  }

  @Test
  void aReplicaThatDoesNotAnswerFailsNoRead() {
    part();
    saveInTurns(0);
    int silent = cluster.nodes(WEST, Role.LOG)[0];
    world.setLoss((_, to, method) -> to == silent && method.equals(CutNotesApi.PROVEN.name()));

    assertThat(refillAndCountFirstCut()).isLessThan(MOST_IN_FIRST_CUT);
  }

  @Test
  void eventsThatBothSidesSavedKeepTheOrderButNotTheSteps() {
    part();
    List<String> twice = checkins(first, 0);
    app.save(EAST, twice);
    app.save(WEST, twice);
    app.save(WEST, checkins(second, 0));
    saveInTurns(BATCH);

    long events = refillAndCountFirstCut();
    KnownIssue.unless(events < MOST_IN_FIRST_CUT, "one cut has " + events + " events");
  }

  private void part() {
    world.runFor(Duration.ofSeconds(3));
    cluster.cutLink();
    world.runFor(Duration.ofSeconds(1));
  }

  private void saveInTurns(int from) {
    for (int id = from; id < EACH; id += BATCH) {
      for (long user : List.of(first, second)) {
        app.save(WEST, checkins(user, id));
        world.runFor(Duration.ofMillis(60));
      }
    }
    world.runFor(Duration.ofSeconds(1));
  }

  private List<String> checkins(long user, long from) {
    return App.each(from, BATCH, id -> app.checkin(user, id, 1));
  }

  /** Later cuts grow with the stores' speed, which has no limit here. */
  private long refillAndCountFirstCut() {
    app.watch(
        EAST,
        "/v1/counters?users=" + first + "," + second,
        (reply, _) -> {
          assertThat(reply.status()).as(reply.text()).isEqualTo(200);
          var users = reply.json().get("users");
          int ahead =
              users.get(Long.toString(first)).get("checkins").asInt()
                  - users.get(Long.toString(second)).get("checkins").asInt();
          assertThat(ahead).isBetween(0, BATCH);
        });
    List<Cut> cuts = new ArrayList<>(cutsAfter(-2));
    cluster.refill(WEST);
    world.heal();
    for (int seconds = 0; seconds < 10; seconds++) {
      world.runFor(Duration.ofSeconds(1));
      cuts.addAll(cutsAfter(cuts.getLast().number()));
    }
    assertThat(app.counter(EAST, "/v1/users/" + second, "checkins")).isEqualTo(EACH);
    return cuts.stream()
        .mapToLong(cut -> events(cut) - events(cuts.getFirst()))
        .filter(events -> events > 0)
        .findFirst()
        .orElseThrow();
  }

  private List<Cut> cutsAfter(long known) {
    return cluster.askControl(EAST, HotSetApi.CUTS, new HotSetApi.CutsQuery(known, 0)).cuts();
  }

  private static long events(Cut cut) {
    return LongStream.of(cut.positions()).sum();
  }
}
