package feedshift.simulation;

import feedshift.cli.cluster.FileEdits;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Fault;
import feedshift.harness.history.Fault.Reach;
import feedshift.harness.history.Losses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The procedures of an {@link Overlap} that take a data center away or bring one in. Each can come
 * in the middle of another, as an abandonment does in a join, or old disks in a refill.
 */
final class SidesStory {
  private static final long WITNESS = Scenario.CROWD + 2000;

  /** How a data center goes away. */
  private enum Departure {
    DIES,
    DIES_CUT_OFF,
    /** Its log goes on for a while, so the other side mirrors events that no cut names. */
    CONTROL_DIES_FIRST,
    /** It serves on behind a cut link, which only an abandonment turns into a loss. */
    GOES_ON
  }

  /** What its nodes come back with. */
  private enum Remains {
    NO_DISKS,
    OLD_DISKS,
    LOG_DISKS,
    ALL_DISKS
  }

  private final Overlap run;
  private final Cluster cluster;
  private final Clients clients;
  private final Absences absences;
  private final SideCommands commands;
  private final RandomGenerator random;
  private final App app;

  /** Copies of all disks, which later events or a refill show to be old. */
  private final List<Disks> copies = new ArrayList<>();

  private int witnesses;

  SidesStory(Overlap run) {
    this.run = run;
    cluster = run.cluster;
    clients = run.trial.clients;
    absences = cluster.absences;
    commands = run.commands;
    random = run.random.split();
    app = new App(cluster);
  }

  void play() {
    boolean joins = run.has(Procedure.JOIN);
    boolean abandonsTheJoin = joins && draws(Procedure.ABANDON, 2);
    if (joins) {
      join(abandonsTheJoin);
    }
    boolean abandons = run.has(Procedure.ABANDON) && !abandonsTheJoin;
    if (abandons || run.has(Procedure.REFILL)) {
      loseAndRefill(run.anySide(), abandons);
    }
    if (run.has(Procedure.OLD_DISKS)) {
      copyDisks();
      putBackOldDisks(run.anySide());
    }
  }

  private void join(boolean abandons) {
    copyDisks();
    stayAlone(Dc.EAST, true);
    run.step("the west is added to the file");
    long start = clients.micros();
    absences.leaves(Dc.WEST);
    keepDown(Dc.WEST);
    clients.spare(Dc.WEST);
    cluster.edit(file -> FileEdits.join(file, nodesOfTheWest()));
    restartInTurn(Dc.EAST);
    if (abandons) {
      abandon(Dc.WEST);
      stayAlone(Dc.EAST, false);
    }
    run.step("the west starts");
    absences.revive();
    refill(Dc.WEST);
    clients.note(new Fault("join", Reach.OUTAGE, start, clients.micros(), Dc.WEST.ordinal()));
  }

  /** A side that joins has no list nodes. */
  private List<ClusterConfig.Node> nodesOfTheWest() {
    return cluster.shape.config().nodes().stream()
        .filter(node -> node.dc() == Dc.WEST && !node.roles().contains(Role.LIST))
        .map(node -> cluster.layout.newestRowStore() == 0 ? node : node.holding(null))
        .toList();
  }

  /** Does what {@code nodes restart} does. A list node's turn is an outage. */
  private void restartInTurn(Dc dc) {
    clients.excusing(() -> {
      for (int node : cluster.nodes(dc)) {
        commands.awaitReady(dc);
        cluster.diary.note("restart " + cluster.name(node));
        cluster.stop(node);
        var _ = cluster.world.tryRunUntil(() -> !cluster.world.isUp(node), Duration.ofSeconds(5));
        cluster.kill(node);
        cluster.start(node);
      }
    });
  }

  private void loseAndRefill(Dc dc, boolean abandons) {
    copyDisks();
    Departure departure = Departure.values()[random.nextInt(abandons ? 4 : 3)];
    Remains remains =
        run.has(Procedure.REFILL) ? Remains.values()[random.nextInt(3)] : Remains.ALL_DISKS;
    run.step("the " + dc + " " + departure);
    long start = run.lose(dc);
    depart(dc, departure);
    // A log that outlives control is mirrored to the end, but only control tells the other side
    // that a view serves.
    boolean logOutlivesControl =
        departure == Departure.CONTROL_DIES_FIRST
            && Arrays.stream(cluster.nodes(dc, Role.CONTROL))
                .noneMatch(node -> cluster.has(node, Role.LOG));
    boolean losesLittle = logOutlivesControl && !run.has(Procedure.VIEWS);
    long mirroredUntil = losesLittle ? run.unsettledSince() : start;
    long end = clients.micros();
    if (abandons) {
      abandon(dc);
      stayAlone(dc.other(), departure != Departure.GOES_ON);
    }

    run.step("the " + dc + " returns with " + remains);
    comeBack(dc, remains);
    if (abandons && remains == Remains.ALL_DISKS) {
      commands.awaitState(dc, state -> state.phase() == DcState.Phase.STOPPED);
      if (draws(Procedure.OLD_DISKS, 2)) {
        putBackOldDisks(dc.other());
      }
    }
    long refilledAt = refill(dc);
    Fault loss =
        new Fault(
            "loss",
            Reach.LOSS,
            mirroredUntil,
            departure == Departure.GOES_ON ? refilledAt : end,
            dc.ordinal());
    clients.note(loss);
    clients.note(new Fault("refill", Reach.OUTAGE, start, clients.micros(), dc.ordinal()));
    if (remains == Remains.LOG_DISKS || remains == Remains.ALL_DISKS) {
      requireKept(loss, dc);
    }
    clients.repeatWritesOf(loss);
  }

  private void depart(Dc dc, Departure departure) {
    if (departure == Departure.CONTROL_DIES_FIRST) {
      absences.keepDown(node -> isOf(dc, node) && cluster.has(node, Role.CONTROL));
    } else if (departure != Departure.DIES) {
      absences.cutLink();
    }
    if (departure != Departure.DIES) {
      cluster.world.runFor(Duration.ofMillis(random.nextInt(7000)));
    }
    if (departure != Departure.GOES_ON) {
      cluster.diary.note("the " + dc + " is dead");
      keepDown(dc);
      clients.spare(dc);
    }
  }

  private void comeBack(Dc dc, Remains remains) {
    if (remains != Remains.ALL_DISKS) {
      keepDown(dc);
    }
    switch (remains) {
      case OLD_DISKS -> anyCopyOf(dc).restore(cluster.nodes(dc));
      case NO_DISKS -> wipe(dc, _ -> true);
      case LOG_DISKS -> {
        wipe(dc, node -> !cluster.has(node, Role.LOG));
        loseControl(dc);
      }
      case ALL_DISKS -> {}
    }
    absences.healLink();
    absences.revive();
    clients.spare(null);
  }

  private void abandon(Dc gone) {
    run.step("abandon the " + gone);
    commands.abandon(gone);
    cluster.diary.count("abandonments", 1);
    run.step("the " + gone.other() + " goes on alone");
    if (random.nextBoolean()) {
      commands.showRest(gone);
      run.step("the " + gone.other() + " holds nothing back");
    }
  }

  /** Half of the time the side stays alone until every procedure that has begun has ended there. */
  private void stayAlone(Dc dc, boolean mayRefill) {
    if (mayRefill && run.has(Procedure.LONE_REFILL)) {
      refillAlone(dc);
    }
    // Only a side that expects another can tell that its disks may be old.
    if (!cluster.layout.isAlone(dc) && draws(Procedure.OLD_DISKS, 4)) {
      putBackOldDisks(dc);
    }
    run.step("the " + dc + " is alone");
    copies.add(Disks.of(cluster));
    if (random.nextBoolean()) {
      run.awaitChores();
    }
  }

  private void refillAlone(Dc dc) {
    run.step("the " + dc + " loses control's disks");
    long start = clients.micros();
    absences.leaves(dc);
    loseControl(dc);
    cluster.start(cluster.nodes(dc, Role.CONTROL));
    run.step("refill the " + dc + " from its own logs");
    long lineage =
        commands.refillAlone(
            dc,
            () ->
                clients.note(
                    new Fault("refill", Reach.LONE_REFILL, start, clients.micros(), dc.ordinal())));
    absences.returns(dc);
    commands.awaitRefill(dc, lineage);
    clients.note(new Fault("refill", Reach.OUTAGE, start, clients.micros(), dc.ordinal()));
    cluster.diary.count("refills of a side from its own logs", 1);
  }

  /** Returns when its nodes had all taken the first order, by the clients' clock. */
  private long refill(Dc dc) {
    run.step("refill the " + dc);
    if (random.nextInt(4) == 0) {
      long _ = commands.recordRefill(dc);
      run.step("the command ends before it restarts a node");
      cluster.world.runFor(Duration.ofMillis(random.nextInt(4000)));
      cluster.diary.count("refills that only their source recorded", 1);
    }
    long lineage = commands.orderRefill(dc);
    long orderedAt = clients.micros();
    clients.noteRefill(dc);
    if (draws(Procedure.ABANDON, 2)) {
      run.step("the refill is cut off");
      if (random.nextBoolean()) {
        commands.awaitSource(dc, lineage);
      }
      absences.cutLink();
      keepDown(dc);
      abandon(dc);
      absences.healLink();
      absences.revive();
      if (!staysAbandoned(dc)) {
        throw new AssertionError("the " + dc + " was abandoned, and is back without a new refill");
      }
      run.step("refill the " + dc + " anew");
      lineage = commands.orderRefill(dc);
    } else if (draws(Procedure.OLD_DISKS, 3)) {
      putBackOldDisks(dc.other());
      // If only the old disks accepted the refill, the command ends, and asks to be run again.
      if (staysAbandoned(dc)) {
        lineage = commands.orderRefill(dc);
      }
    }
    run.step("the refill goes on");
    commands.awaitRefill(dc, lineage);
    absences.returns(dc);
    clients.spare(null);
    cluster.diary.count("refills", 1);
    return orderedAt;
  }

  private boolean staysAbandoned(Dc dc) {
    cluster.world.runFor(Duration.ofSeconds(4));
    return DcState.isAbandoned(commands.awaitState(dc.other(), _ -> true).peerLineage());
  }

  /** Each side then saves an event and shows it abroad, so that the copies are known to be old. */
  private void copyDisks() {
    run.step("the disks are copied");
    copies.add(Disks.of(cluster));
    for (Dc dc : absences.inService()) {
      String post = "/v1/users/" + WITNESS + "/posts/" + ++witnesses;
      app.save(dc, app.photo(WITNESS, witnesses));
      cluster.await(
          () -> app.get(cluster.orEast(dc.other()), post).status() == 200,
          Overlap.PATIENCE,
          () -> post + " does not show");
    }
  }

  /** A copy from before a side joined would leave it on its newest disks. */
  private Disks anyCopyOf(Dc dc) {
    List<Disks> held = copies.stream().filter(copy -> copy.hasDisksOf(dc)).toList();
    return held.get(random.nextInt(held.size()));
  }

  /** Nobody vouches for the old disks, so every answer must hold, and nothing may be lost. */
  private void putBackOldDisks(Dc dc) {
    run.step("the " + dc + " gets old disks");
    long start = clients.micros();
    int[] nodes = random.nextBoolean() ? cluster.nodes(dc) : Disks.ofLogAndControl(cluster, dc);
    absences.leaves(dc);
    Disks newest = Disks.of(cluster);
    anyCopyOf(dc).putBack(nodes);
    cluster.world.runFor(Duration.ofMillis(random.nextInt(8000)));

    run.step("the " + dc + " gets its newest disks");
    List<Integer> order = new ArrayList<>(Arrays.stream(nodes).boxed().toList());
    Collections.shuffle(order, random);
    for (int node : order) {
      newest.putBack(node);
      run.linger(1000);
    }
    absences.returns(dc);
    commands.awaitReady(dc);
    clients.note(new Fault("old disks", Reach.OUTAGE, start, clients.micros(), dc.ordinal()));
    cluster.diary.count("sides on old disks", 1);
  }

  /** The checker voids a lost side's last answers. Its logs were left, so their events must be. */
  private void requireKept(Fault loss, Dc dc) {
    for (Exchange write : clients.exchanges()) {
      if (write.call().isWrite()
          && write.reply().status() == 200
          && Losses.isVoidedBy(loss, write)) {
        Http.Reply again = app.answer(dc, App.write(List.of(write.call().body())));
        if (again.status() != 200 || again.json().required("saved").asInt() > 0) {
          throw new AssertionError(
              "the refill has lost a write of %d ms, which now gets %s"
                  .formatted(write.end() / 1000, again.text()));
        }
        cluster.diary.count("checked: kept by a refill", 1);
      }
    }
  }

  private void wipe(Dc dc, IntPredicate nodes) {
    Arrays.stream(cluster.nodes(dc)).filter(nodes).forEach(node -> cluster.world.disk(node).wipe());
  }

  private void loseControl(Dc dc) {
    for (int node : cluster.nodes(dc, Role.CONTROL)) {
      cluster.kill(node);
      cluster.world.disk(node).cutPowerAfter(Long.MAX_VALUE);
      Folders.remove(cluster, node, "control");
    }
  }

  private void keepDown(Dc dc) {
    absences.keepDown(node -> isOf(dc, node));
  }

  private boolean isOf(Dc dc, int node) {
    return cluster.layout.node(node).dc() == dc;
  }

  private boolean draws(Procedure procedure, int oneIn) {
    return run.has(procedure) && random.nextInt(oneIn) == 0;
  }
}
