package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.Arrays;

/** Does what {@code reshard} and {@code migrate start} do. */
final class SecondMoveChore implements Chore {
  private final Overlap run;
  private final Cluster cluster;
  private final Operator operator;
  private final App app;

  SecondMoveChore(Overlap run) {
    this.run = run;
    cluster = run.cluster;
    operator = run.trial.operator;
    app = new App(cluster);
  }

  @Override
  public void prepare() {
    operator.reach("start", "moved");
    operator.reach("finish", "finished");
    if (run.random.nextBoolean()) {
      Arrays.stream(cluster.all())
          .filter(node -> cluster.has(node, Role.LIST))
          .forEach(cluster.absences::stopForGood);
    }
  }

  @Override
  public void begin() {
    cluster.await(this::isAllowed, Overlap.PATIENCE.multipliedBy(3), () -> "reshard is refused");
    int content = run.random.nextBoolean() ? 0 : run.random.nextInt(1, 4);
    Sharding sharding = new Sharding(run.random.nextInt(1, 7) + content, content);
    cluster.diary.note("reshard to " + sharding);
    cluster.edit(
        file -> Resharding.withStore(file, cluster.shape, sharding, 3).withDrained(file.drained()));
    for (Dc dc : cluster.absences.inService()) {
      awaitOpening(dc);
      var _ = run.commands.give(dc, Operator.call("start", "{}"));
    }
    if (run.has(Procedure.MOVE)) {
      operator.startMeddling();
    }
  }

  @Override
  public void awaitEnd(Dc dc) {
    awaitOpening(dc);
    operator.command(dc, "start");
    operator.command(dc, "cutover");
    operator.awaitAll(dc, "moved", "finished");
    // A view that is being built waits for the end of a second move.
    if (run.has(Procedure.VIEWS) || run.random.nextBoolean()) {
      operator.command(dc, "finish");
      operator.awaitAll(dc, "finished");
    }
  }

  /** The command needs the status of each side that is not abandoned. */
  private boolean isAllowed() {
    return cluster.layout.config().dcs().stream()
        .allMatch(dc -> cluster.absences.isInService(dc) || run.commands.isAbandoned(dc));
  }

  private void awaitOpening(Dc dc) {
    cluster.await(
        () -> {
          Http.Reply status = app.once(dc, Operator.statusCall());
          return !cluster.absences.isInService(dc)
              || (status.status() == 200 && status.json().at("/reshard/target").asInt(0) == 1);
        },
        Overlap.PATIENCE,
        () -> "the " + dc + " opens no second move: " + app.once(dc, Operator.statusCall()).text());
  }
}
