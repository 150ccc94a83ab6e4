package feedshift.harness.chaos;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Call;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Causes one fault at a time, and ends it before the next. Only one disk is ever wiped, made old or
 * corrupted before all nodes are ready again, so no fault goes beyond what the promises cover. The
 * exception is the loss of a data center, which the history records as such.
 */
final class Saboteur {
  enum Kind {
    KILL,
    FREEZE,
    KILL_IN_FETCH,
    KILL_IN_CUTOVER,
    TRAILING_COPY,
    KILL_GROUP,
    FREEZE_GROUP,
    WIPE,
    OLD_DISK,
    FLIP_BITS,
    TORN_TAILS,
    RESTART_ALL,
    PARTITION,
    PARTITION_AND_KILL,
    DRAIN,
    RESTART_IN_TURN,
    FOREIGN_FOLDER,
    LOSE_DC,
    STARVE,
    FULL_DISKS,
    HUNG_DISKS
  }

  private static final int ROW_COPIES = 3;
  private static final List<String> ROLES = List.of("gateway", "log", "control", "list", "row");

  private final LocalCluster cluster;
  private final Nodes nodes;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Consumer<String> log;
  private final Clients clients;
  private final Operator operator;
  private final List<String> crashes = new ArrayList<>();

  /** The nodes whose disks have an old copy. */
  private final List<ClusterFile.Node> copied = new ArrayList<>();

  private final Map<Kind, List<String>> rolesLeft = new EnumMap<>(Kind.class);

  Saboteur(
      LocalCluster cluster,
      Nodes nodes,
      Recorder recorder,
      SplittableRandom random,
      Consumer<String> log,
      Clients clients,
      Operator operator) {
    this.cluster = cluster;
    this.nodes = nodes;
    this.recorder = recorder;
    this.random = random;
    this.log = log;
    this.clients = clients;
    this.operator = operator;
  }

  /** Goes through the kinds in shuffled rounds, with calm spells in which only shards move. */
  void run(List<Kind> kinds, BooleanSupplier going) {
    List<Kind> round = new ArrayList<>();
    for (pause(7000, 9000); going.getAsBoolean(); pause(2000, 7000)) {
      reviveCrashed();
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, random);
      }
      try {
        cause(round.removeLast());
      } catch (IOException e) {
        throw new RunFailed("cannot change a node's disk", e);
      }
    }
    reviveCrashed();
  }

  /** The nodes that ended without being killed. */
  List<String> crashes() {
    return crashes;
  }

  private interface Action {
    void run() throws IOException;
  }

  private interface Stall {
    void run(List<ClusterFile.Node> victims, Duration time) throws IOException;
  }

  private void cause(Kind kind) throws IOException {
    String dc = any(Call.DATA_CENTERS);
    List<ClusterFile.Node> group = group(dc, nextRole(kind));
    List<ClusterFile.Node> one = List.of(any(group));
    switch (kind) {
      case KILL -> restart(kind, one, () -> keepCopy(one.getFirst()));
      case KILL_IN_FETCH -> killRowNodeWhile(kind, dc, "backfilling");
      case KILL_IN_CUTOVER -> killRowNodeWhile(kind, dc, random.nextBoolean() ? "ready" : "moved");
      case TRAILING_COPY -> leaveARowNodeBehind(dc);
      case KILL_GROUP -> restart(kind, group, () -> keepCopy(one.getFirst()));
      case FREEZE -> freeze(kind, one);
      case FREEZE_GROUP -> freeze(kind, group);
      case WIPE -> {
        ClusterFile.Node node = any(group(dc, any(List.of("log", "control", "row"))));
        restart(kind, List.of(node), () -> DiskDamage.wipe(nodes.dataDir(node)));
      }
      case OLD_DISK -> restoreOldDisk(dc);
      case FOREIGN_FOLDER -> giveForeignFolder(dc);
      case LOSE_DC -> loseAndRefill(dc);
      case FLIP_BITS -> {
        ClusterFile.Node node = any(group(dc, "row"));
        restart(
            kind,
            List.of(node),
            () ->
                log.accept(
                    "flipped a bit in "
                        + DiskDamage.flipBits(nodes.dataDir(node), random)
                        + " files"));
      }
      case TORN_TAILS ->
          restart(
              kind,
              group(dc, "log"),
              () -> {
                for (ClusterFile.Node node : group(dc, "log")) {
                  log.accept(
                      "tore "
                          + DiskDamage.tearLogTails(nodes.dataDir(node), random)
                          + " logs of "
                          + node.name());
                }
              });
      case RESTART_ALL ->
          during(
              name(kind),
              nodes.all(),
              () -> {
                nodes.kill(nodes.all());
                nodes.startAll();
              });
      case STARVE -> stall(kind, dc, this::starve);
      case FULL_DISKS ->
          stall(kind, dc, (victims, time) -> Stalls.fillDisks(nodes.handles(victims), time));
      case HUNG_DISKS ->
          stall(kind, dc, (victims, time) -> Stalls.hangDisks(nodes.handles(victims), time));
      case DRAIN -> drain(dc);
      case RESTART_IN_TURN -> {
        List<ClusterFile.Node> all = group(dc, any(List.of("gateway", "log", "row")));
        during(name(kind), all.subList(0, 1), () -> nodes.restartInTurn(all));
      }
      case PARTITION -> partition(() -> pause(4000, 15000));
      case PARTITION_AND_KILL ->
          partition(() -> {
            pause(500, 3000);
            restart(kind, one, () -> {});
            pause(0, 2000);
          });
    }
  }

  private void killRowNodeWhile(Kind kind, String dc, String state) throws IOException {
    operator.moveUntil(Call.DATA_CENTERS.indexOf(dc), state);
    restart(kind, List.of(any(group(dc, "row"))), () -> {});
  }

  /** Shards cut over while a row node is frozen. It is then killed in its catch-up. */
  private void leaveARowNodeBehind(String dc) throws IOException {
    List<ClusterFile.Node> one = List.of(any(group(dc, "row")));
    int number = Call.DATA_CENTERS.indexOf(dc);
    operator.moveUntil(number, "backfilling");
    during(
        name(Kind.TRAILING_COPY),
        one,
        () -> {
          nodes.signal("STOP", one);
          operator.awaitCutover(number);
          nodes.signal("CONT", one);
          pause(0, 1000);
          nodes.kill(one);
          nodes.start(one);
        });
  }

  /** Each kind meets every role before it meets one again. */
  private String nextRole(Kind kind) {
    List<String> left = rolesLeft.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (left.isEmpty()) {
      left.addAll(ROLES);
    }
    return left.remove(random.nextInt(left.size()));
  }

  /** It excuses nothing, and does not wait, so the next fault meets copies on their way. */
  private void drain(String dc) throws IOException {
    if (newestRowStore(dc).size() == ROW_COPIES) {
      during("add_node", List.of(), () -> nodes.addRowNode(dc));
    }
    List<String> rows = newestRowStore(dc);
    cluster.run("nodes", "drain", Stream.concat(Stream.of("--undo"), rows.stream()).toList());
    String victim = any(rows);
    log.accept("drain " + victim);
    cluster.run("nodes", "drain", List.of(victim));
    cluster.run("nodes", "rebalance", List.of("--dc", dc));
  }

  /** A run adds at most one node to a store, so it has twice the copies only with two stores. */
  private List<String> newestRowStore(String dc) {
    List<String> rows = group(dc, "row").stream().map(ClusterFile.Node::name).toList();
    return rows.subList(rows.size() < 2 * ROW_COPIES ? 0 : ROW_COPIES, rows.size());
  }

  private void restoreOldDisk(String dc) throws IOException {
    if (copied.isEmpty()) {
      ClusterFile.Node node = any(group(dc, any(List.of("log", "control", "row"))));
      restart(Kind.KILL, List.of(node), () -> keepCopy(node));
      pause(2000, 4000);
    }
    ClusterFile.Node node = any(copied);
    restart(
        Kind.OLD_DISK, List.of(node), () -> DiskDamage.copy(oldCopy(node), nodes.dataDir(node)));
  }

  /** A row node must rebuild the other side's shards, and a log node must refuse its log. */
  private void giveForeignFolder(String dc) throws IOException {
    String role = any(List.of("log", "row"));
    ClusterFile.Node donor =
        any(group(Call.DATA_CENTERS.get(1 - Call.DATA_CENTERS.indexOf(dc)), role));
    ClusterFile.Node victim = any(group(dc, role));
    Path foreign = cluster.dir().resolve("foreign-disk");
    restart(Kind.KILL, List.of(donor), () -> DiskDamage.copy(nodes.dataDir(donor), foreign));
    restart(
        Kind.FOREIGN_FOLDER,
        List.of(victim),
        () -> {
          DiskDamage.transplant(
              foreign, nodes.dataDir(victim), role.equals("row") ? "rows" : "log-0");
          if (role.equals("log")) {
            requireRefusal(victim);
            DiskDamage.wipe(nodes.dataDir(victim));
          }
        });
  }

  private void requireRefusal(ClusterFile.Node node) {
    try {
      nodes.start(List.of(node));
    } catch (RunFailed refusal) {
      log.accept(node.name() + " refused the folder");
      return;
    }
    throw new RunFailed(node.name() + " started on the other data center's log");
  }

  /** Its disks are wiped or go back in time, and its last writes never reach the other side. */
  private void loseAndRefill(String dc) throws IOException {
    int number = Call.DATA_CENTERS.indexOf(dc);
    List<ClusterFile.Node> all = nodes.all().stream().filter(node -> node.dc().equals(dc)).toList();
    boolean goesBack = random.nextInt(3) > 0;
    boolean goesOn = goesBack && random.nextBoolean();
    AtomicLong copiedAt = new AtomicLong();
    if (goesBack) {
      restart(
          Kind.KILL_GROUP,
          all,
          () -> {
            copiedAt.set(recorder.now());
            for (ClusterFile.Node node : all) {
              DiskDamage.copy(nodes.dataDir(node), oldCopy(node));
            }
          });
    }
    pause(13_000, 14_000); // so that the data centers have caught up after any earlier fault
    long start = recorder.now();
    log.accept("lose the " + dc + (goesBack ? ", whose disks go back" : ", whose disks are wiped"));
    try {
      cluster.run("partition", List.of());
      pause(500, 2000);
      nodes.kill(all);
      for (ClusterFile.Node node : all) {
        if (goesBack) {
          DiskDamage.copy(oldCopy(node), nodes.dataDir(node));
        } else {
          DiskDamage.wipe(nodes.dataDir(node));
        }
      }
      Setback setback = goesOn ? Setback.goOn(cluster, nodes, recorder, all) : null;
      Fault.OldDisks oldDisks =
          setback == null ? null : new Fault.OldDisks(copiedAt.get(), setback.vouchedAt());
      Fault loss = new Fault("loss", Fault.Reach.LOSS, start, recorder.now(), number, oldDisks);
      recorder.add(loss);
      cluster.run("heal", List.of());
      copied.removeAll(all); // after the refill they are foreign, and not merely old
      nodes.refill(dc);
      nodes.awaitReady();
      if (setback != null) {
        log.accept("kept all " + setback.requireKept() + " writes that it took on old disks");
      }
      clients.repeatAfter(loss);
    } finally {
      recorder.add(
          new Fault(name(Kind.LOSE_DC), Fault.Reach.OUTAGE, start, recorder.now(), number));
    }
    log.accept("refilled");
  }

  private void keepCopy(ClusterFile.Node node) throws IOException {
    if (!copied.contains(node)
        && !Collections.disjoint(node.roles(), List.of("log", "control", "row"))) {
      DiskDamage.copy(nodes.dataDir(node), oldCopy(node));
      copied.add(node);
    }
  }

  private Path oldCopy(ClusterFile.Node node) {
    return cluster.dir().resolve("old-disks").resolve(node.name());
  }

  private void restart(Kind kind, List<ClusterFile.Node> victims, Action whileDown)
      throws IOException {
    during(
        name(kind),
        victims,
        () -> {
          nodes.kill(victims);
          whileDown.run();
          pause(0, 4000);
          nodes.start(victims);
        });
  }

  private void freeze(Kind kind, List<ClusterFile.Node> victims) throws IOException {
    during(
        name(kind),
        victims,
        () -> {
          nodes.signal("STOP", victims);
          pause(500, 7000);
          nodes.signal("CONT", victims);
        });
  }

  /** Holds a data center's log nodes up with the link intact. Mostly no app writes there. */
  private void stall(Kind kind, String dc, Stall stall) throws IOException {
    int number = Call.DATA_CENTERS.indexOf(dc);
    boolean isQuiet = random.nextInt(3) > 0;
    clients.setQuiet(isQuiet ? number : -1);
    pause(500, 1000);
    long start = recorder.now();
    log.accept(name(kind) + " in the " + dc + (isQuiet ? ", which has no writes" : ""));
    try {
      stall.run(group(dc, "log"), Duration.ofSeconds(random.nextInt(14, 20)));
      nodes.awaitReady();
    } finally {
      recorder.add(new Fault(name(kind), Fault.Reach.STALL, start, recorder.now(), number));
      clients.setQuiet(-1);
    }
    log.accept("all ready");
  }

  private void starve(List<ClusterFile.Node> victims, Duration time) {
    for (long end = recorder.now() + time.toNanos() / 1000; recorder.now() < end; pause(5, 25)) {
      nodes.signal("STOP", victims);
      pause(300, 2000);
      nodes.signal("CONT", victims);
    }
  }

  private void partition(Action whileCut) throws IOException {
    long start = recorder.now();
    log.accept("partition");
    try {
      cluster.run("partition", List.of());
      whileCut.run();
      cluster.run("heal", List.of());
    } finally {
      recorder.add(new Fault(name(Kind.PARTITION), Fault.Reach.PARTITION, start, recorder.now()));
    }
    log.accept("healed");
  }

  private void during(String name, List<ClusterFile.Node> victims, Action action)
      throws IOException {
    long start = recorder.now();
    log.accept(name + " " + victims.stream().map(ClusterFile.Node::name).toList());
    try {
      action.run();
      nodes.awaitReady();
    } finally {
      recorder.add(new Fault(name, reach(victims), start, recorder.now()));
    }
    log.accept("all ready");
  }

  private void reviveCrashed() {
    List<ClusterFile.Node> dead = nodes.dead();
    if (!dead.isEmpty()) {
      dead.forEach(node ->
          crashes.add(
              node.name() + " ended by itself before " + recorder.now() / Exchange.SECOND + " s"));
      log.accept("reviving " + dead.stream().map(ClusterFile.Node::name).toList());
      nodes.start(dead);
      nodes.awaitReady();
    }
  }

  /** The list store has one copy, so losing its node is an outage. */
  private Fault.Reach reach(List<ClusterFile.Node> victims) {
    boolean outage =
        victims.stream()
            .anyMatch(victim ->
                victim.roles().stream()
                    .filter(role -> !role.equals("gateway"))
                    .anyMatch(role -> {
                      List<ClusterFile.Node> group = group(victim.dc(), role);
                      return role.equals("list")
                          || 2 * group.stream().filter(victims::contains).count() >= group.size();
                    }));
    return outage ? Fault.Reach.OUTAGE : Fault.Reach.MINORITY;
  }

  private List<ClusterFile.Node> group(String dc, String role) {
    return nodes.all().stream()
        .filter(node -> node.dc().equals(dc) && node.roles().contains(role))
        .toList();
  }

  private static String name(Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  private <T> T any(List<T> list) {
    return list.get(random.nextInt(list.size()));
  }

  private void pause(int fromMs, int toMs) {
    Threads.sleep(Duration.ofMillis(random.nextInt(fromMs, toMs)));
  }
}
