package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.harness.history.Exchange;
import feedshift.runtime.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A run in which procedures overlap, under traffic and storms. Those that take a data center away
 * form one {@link SidesStory}. The others, and the storms, begin at random steps of that story.
 */
final class Overlap {
  /** Seeds of thirteen digits, of either sign, are of this kind. */
  static final long FIRST_SEED = 1_000_000_000_000L;

  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Trial trial;
  final Cluster cluster;
  final SplittableRandom random;
  final SideCommands commands;
  final Storms storms;

  private final Set<Procedure> procedures;
  private final Purges purges;
  private final List<Chore> chores = new ArrayList<>();
  private final Map<Chore, Script> begun = new LinkedHashMap<>();

  private Overlap(Trial trial, Set<Procedure> procedures) {
    this.trial = trial;
    this.procedures = procedures;
    cluster = trial.cluster;
    random = trial.world.random().split();
    commands = new SideCommands(cluster);
    storms = new Storms(trial, random.split());
    purges = new Purges(cluster);
    for (Procedure procedure : procedures) {
      switch (procedure) {
        case SEATS -> chores.add(new SeatsChore(this));
        case MOVE -> chores.add(new MoveChore(this));
        case SECOND_MOVE -> chores.add(new SecondMoveChore(this));
        case DRAIN -> chores.add(new DrainChore(this));
        case VIEWS -> chores.add(new ViewsChore(this));
        case PURGE -> chores.add(new PurgeChore(this, purges));
        case JOIN, ABANDON, REFILL, LONE_REFILL, OLD_DISKS -> {}
      }
    }
    if (mendsZones(trial.world.seed())) {
      chores.add(new ZonesChore(this));
    }
    if (UpgradeChore.isIn(trial.world.seed())) {
      chores.addFirst(new UpgradeChore(this));
    }
  }

  /** Of the seeds with {@link Zoning}, the odd ones start without naming their zones. */
  static boolean mendsZones(long seed) {
    return isOf(seed) && Zoning.isIn(seed) && seed % 2 != 0;
  }

  static boolean isOf(long seed) {
    return Math.abs(seed) >= FIRST_SEED;
  }

  static Set<Procedure> proceduresOf(long seed) {
    return Procedure.draw(new SplittableRandom(Bytes.mix(seed)));
  }

  static Trial play(long seed) {
    Set<Procedure> procedures = proceduresOf(seed);
    return Trial.play(
        seed,
        Shape::drawSmall,
        config ->
            Pairing.drawn(
                seed,
                procedures.contains(Procedure.JOIN)
                    ? config.withNodes(
                        config.nodes().stream().filter(node -> node.dc() == Dc.EAST).toList())
                    : config),
        trial -> new Overlap(trial, procedures).play());
  }

  private void play() {
    cluster.diary.note("procedures: " + procedures);
    procedures.forEach(procedure -> cluster.diary.count("procedure: " + procedure, 1));
    trial.clients.setRate(20 << random.nextInt(2));
    trial.clients.keepExporting();
    trial.clients.sendLaterTypes();
    trial.clients.endWithReadsPastHotSets();
    try (Script _ = Script.fork(cluster.world, commands::keepVouching);
        storms) {
      chores.forEach(Chore::prepare);
      linger(2000);
      new SidesStory(this).play();
      step("the last procedures begin");
      chores.forEach(this::begin);
      linger(5000);
      awaitChores();
      chores.forEach(Chore::conclude);
      compareStores();
      if (Zoning.isIn(trial.world.seed())) {
        ZoneLoss.strike(trial, random);
      }
    } finally {
      begun.values().forEach(Script::close);
    }
  }

  boolean has(Procedure procedure) {
    return procedures.contains(procedure);
  }

  /** Comes before each step of the story. What begins here does so just before or after it. */
  void step(String name) {
    chores.stream().filter(_ -> random.nextInt(4) == 0).forEach(this::begin);
    storms.maybeBegin();
    linger(1500);
    cluster.diary.note("STEP: " + name);
  }

  /** Waits for up to so long, and often for much less, since many races last only a moment. */
  void linger(int mostMillis) {
    cluster.world.runFor(Duration.ofMillis(random.nextInt(mostMillis) >> random.nextInt(4)));
  }

  /** Waits until all that has begun has ended, in the data centers that are in service. */
  void awaitChores() {
    storms.awaitCalm();
    cluster.await(
        () -> begun.values().stream().allMatch(Script::isDone),
        PATIENCE.multipliedBy(2),
        () -> "a procedure's commands are not taken");
    trial.operator.stopMeddling();
    trial.operator.reach("resume");
    for (Chore chore : chores) {
      if (begun.containsKey(chore)) {
        cluster.absences.inService().forEach(chore::awaitEnd);
      }
    }
  }

  /** Takes a data center out of service. Returns {@link #unsettledSince}. */
  long lose(Dc dc) {
    cluster.absences.leaves(dc);
    long since = unsettledSince();
    purges.doubtSince(1000 * (since - 3 * Exchange.SECOND));
    return since;
  }

  /** Since when faults may have kept events from the other side, by the clients' clock. */
  long unsettledSince() {
    return trial.clients.unsettledSince(storms.calmUntil());
  }

  Dc anySide() {
    return cluster.orEast(random.nextBoolean() ? Dc.EAST : Dc.WEST);
  }

  private void begin(Chore chore) {
    begun.computeIfAbsent(
        chore,
        _ ->
            Script.fork(
                cluster.world,
                () -> {
                  linger(3000);
                  chore.begin();
                }));
  }

  private void compareStores() {
    Operator operator = trial.operator;
    operator.reach("start");
    operator.reach("cutover", "moved", "finished");
    Arrays.stream(Dc.values()).forEach(operator::verify);
  }
}
