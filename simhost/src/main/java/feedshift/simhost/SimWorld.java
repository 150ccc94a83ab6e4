package feedshift.simhost;

import feedshift.runtime.Bottleneck;
import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Many hosts on the calling thread, in virtual time. One seed repeats one run exactly. Nothing
 * happens between the calls that run it, so a test may then touch any node's state.
 */
public final class SimWorld {
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** Waits for a condition or a time while the world runs, and returns whether the first holds. */
  @FunctionalInterface
  public interface Waiter {
    boolean await(BooleanSupplier condition, long endNanos);
  }

  /** Is told of each request and answer as it is sent. */
  @FunctionalInterface
  public interface Tap {
    void sent(int from, int to, String method, int bytes);
  }

  /** Picks requests that are silently lost. */
  @FunctionalInterface
  public interface Loss {
    boolean loses(int from, int to, String method);
  }

  /** One process's view of the machines, as its cluster file and its transport would give it. */
  public interface Directory {
    /** The machine that this process runs on. */
    long ownMachine();

    /** The machine at which it calls a node. */
    long machineOf(int node);

    @Nullable String whyNotToCall(int node, int methodId);

    @Nullable String whyNotToAnswer(int node, long machine, int methodId);
  }

  /**
   * A machine whose node has gone to another one. Its process runs on, with the disk that it had.
   */
  public static final class OldMachine {
    private final SimHost host;

    private OldMachine(SimHost host) {
      this.host = host;
    }

    public SimDisk disk() {
      return host.disk();
    }

    public boolean isUp() {
      return host.isAlive();
    }

    public void resume() {
      host.resume();
    }
  }

  private Loss loss = (_, _, _) -> false;
  private Tap tap = (_, _, _, _) -> {};
  private final long seed;
  private final SplittableRandom random;
  private final Agenda agenda = new Agenda();
  private final SimNetwork network;
  private final Map<Integer, SimHost> running = new HashMap<>();
  private final List<SimHost> displaced = new ArrayList<>();
  private final Map<Integer, SimDisk> disks = new HashMap<>();
  private final Map<Integer, SimMachineMemory> machineMemories = new HashMap<>();
  private final Map<Integer, Long> clockShifts = new HashMap<>();
  private BiConsumer<Integer, Throwable> onCrash = this::failRun;
  private int cores = 2;
  private long heapBytes = 256L << 20;
  private long workerDelayNanos = 200_000;
  private long backgroundDelayNanos = 2_000_000;
  private final Map<Integer, Long> backgroundDelays = new HashMap<>();
  private long trace;
  private long syncerDelayNanos = 200_000;

  /** How long the running event has waited for syncs. Only that event sees this time pass. */
  private long stallNanos;

  private boolean isInNode;
  private @Nullable Waiter waiter;

  public SimWorld(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimNetwork(random.split());
  }

  public long seed() {
    return seed;
  }

  /** Seeded randomness, which the test may use too. */
  public SplittableRandom random() {
    return random;
  }

  /** The virtual time, as every host's {@link Host#nanoTime} gives it. */
  public long nanoTime() {
    return agenda.now() + stallNanos;
  }

  /** A digest of when each event ran and what each message said. Equal runs have equal hashes. */
  public long traceHash() {
    return trace;
  }

  /** Sets what hosts started from now on report. The default is 2 cores and 256 MiB. */
  public void setMachine(int cores, long heapBytes) {
    this.cores = cores;
    this.heapBytes = heapBytes;
  }

  /** Sets the longest that a task waits for a thread. The defaults are 0.2 ms and 2 ms. */
  public void setThreadDelays(Duration workers, Duration background) {
    workerDelayNanos = workers.toNanos();
    backgroundDelayNanos = background.toNanos();
  }

  /** Has a running node give up the paced task that makes the last of its next so many steps. */
  public void starveIdleThread(int node, int steps) {
    SimHost host = running.get(node);
    if (host != null) {
      host.starveAfter(steps);
    }
  }

  /** The node's running incarnation. If it is down, one starts with nothing on it. */
  public Host host(int node) {
    return simHost(node);
  }

  /** Has a node lack a kind of call until its next start, as an earlier release would. */
  public void withdraw(int node, Method<?, ?> method) {
    simHost(node).withdraw(method);
  }

  /** Starts a fresh incarnation on the node's disk, killing any that runs. */
  public void boot(int node, Consumer<Host> main) {
    kill(node);
    SimHost host = simHost(node);
    runOn(host, () -> main.accept(host));
  }

  public boolean isUp(int node) {
    return running.containsKey(node);
  }

  public SimDisk disk(int node) {
    return disks.computeIfAbsent(node, _ -> new SimDisk());
  }

  public SimMachineMemory machineMemory(int node) {
    return machineMemories.computeIfAbsent(node, _ -> new SimMachineMemory());
  }

  /** Ends the process. Its unsynced writes survive, and calls to it are refused as unreachable. */
  public void kill(int node) {
    SimHost host = running.remove(node);
    if (host != null) {
      host.die();
    }
  }

  /** Ends one process, which may be on an old machine. */
  public void kill(Host host) {
    running.remove(host.node(), host);
    displaced.remove(host);
    ((SimHost) host).die();
  }

  /** Routes and checks a process's calls. Without this, it reaches each node's newest machine. */
  public void setDirectory(Host host, Directory directory) {
    ((SimHost) host).setDirectory(directory);
  }

  /** Freezes a running node, and leaves its number to a new machine with an empty disk. */
  public OldMachine replace(int node) {
    SimHost old = Objects.requireNonNull(running.remove(node));
    old.pause();
    displaced.add(old);
    disks.remove(node);
    machineMemories.remove(node);
    return new OldMachine(old);
  }

  /** Kills the node, and loses or tears what it had not synced. */
  public void powerLoss(int node) {
    kill(node);
    disk(node).powerLoss(random);
    machineMemories.remove(node);
  }

  /** Freezes the node if it is up. Its timers and messages wait for {@link #resume}. */
  public void pause(int node) {
    if (isUp(node)) {
      simHost(node).pause();
    }
  }

  public void resume(int node) {
    if (isUp(node)) {
      simHost(node).resume();
    }
  }

  /** Silently loses what {@code from} sends to {@code to}. */
  public void cut(int from, int to) {
    network.link(from, to).cut = true;
  }

  public void heal(int from, int to) {
    network.link(from, to).cut = false;
  }

  /** Cuts every link between the two sides, both ways. */
  public void partition(int[] side, int[] otherSide) {
    for (int one : side) {
      for (int other : otherSide) {
        if (one != other) {
          cut(one, other);
          cut(other, one);
        }
      }
    }
  }

  /** Restores every link. */
  public void heal() {
    network.healAll();
  }

  /** Sets one direction's delay. The default is 0.1 ms and up to 0.2 ms of jitter. */
  public void setDelay(int from, int to, Duration least, Duration jitter) {
    network.link(from, to).setDelay(least, jitter);
  }

  /**
   * Makes all that some nodes send to some others share one link of limited bandwidth. The other
   * direction is left as it is.
   *
   * @param queue how long the link's queue grows if its connections send all that they can
   */
  public void setBandwidth(int[] from, int[] to, long bytesPerSecond, Duration queue) {
    Bottleneck shared = new Bottleneck(bytesPerSecond, queue.toNanos());
    for (int sender : from) {
      for (int receiver : to) {
        if (sender != receiver) {
          network.link(sender, receiver).bottleneck = shared;
        }
      }
    }
  }

  /** Makes each sync of a node's disk take so long. All that its thread does next is that late. */
  public void setSyncTime(int node, Duration time) {
    disk(node).volume().slowSyncs(() -> stallNanos += isInNode ? time.toNanos() : 0);
  }

  /** Makes each background task of a node so much later, as if it had read from a slow disk. */
  public void setBackgroundDelay(int node, Duration delay) {
    backgroundDelays.put(node, delay.toNanos());
  }

  long addedBackgroundNanos(int node) {
    return backgroundDelays.getOrDefault(node, 0L);
  }

  /** Sets the longest that a sync beside a loop waits to take effect. The default is 0.2 ms. */
  public void setSyncerDelay(Duration delay) {
    syncerDelayNanos = delay.toNanos();
  }

  long syncerDelayNanos() {
    return syncerDelayNanos;
  }

  /** Moves the node's wall clock, forward or back. */
  public void jumpClock(int node, Duration by) {
    clockShifts.merge(node, by.toMillis(), Long::sum);
  }

  /** Replaces what follows a node's crash, after it is killed. By default the run fails. */
  public void onCrash(BiConsumer<Integer, Throwable> hook) {
    onCrash = hook;
  }

  public void setLoss(Loss loss) {
    this.loss = loss;
  }

  public void setTap(Tap tap) {
    this.tap = tap;
  }

  /** Runs a step of the test later, whatever becomes of the nodes. */
  public void after(Duration delay, Runnable step) {
    agenda.add(nanoTime() + delay.toNanos(), null, step);
  }

  /** Has the methods that run the world leave that to someone else, until it is set to null. */
  public void setWaiter(@Nullable Waiter waiter) {
    this.waiter = waiter;
  }

  public void runFor(Duration time) {
    tryRunUntil(() -> false, time);
  }

  /** Runs until the condition holds, checking after each event. Fails if the limit passes first. */
  public void runUntil(BooleanSupplier condition, Duration limit) {
    if (!tryRunUntil(condition, limit)) {
      throw new AssertionError("seed " + seed + ": the condition did not hold within " + limit);
    }
  }

  /** Like {@link #runUntil}, but returns whether the condition came to hold. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration limit) {
    long end = nanoTime() + limit.toNanos();
    if (waiter != null) {
      return waiter.await(condition, end);
    }
    while (!condition.getAsBoolean()) {
      Agenda.Item item = agenda.advance(end);
      if (item == null) {
        return condition.getAsBoolean();
      }
      run(item);
    }
    return true;
  }

  /** Calls a node and runs until it answers. Throws {@link Refused} otherwise. */
  public <Q, R> R call(int from, int to, Method<Q, R> method, Q request) {
    return call(from, to, method, request, CALL_TIMEOUT);
  }

  public <Q, R> R call(int from, int to, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> outcome = new CompletableFuture<>();
    simHost(from)
        .newLoop("test")
        .call(to, method, request, timeout, outcome::complete, outcome::completeExceptionally);
    runUntil(outcome::isDone, timeout.plusSeconds(1));
    if (outcome.isCompletedExceptionally()) {
      throw (Refused) outcome.exceptionNow();
    }
    return outcome.resultNow();
  }

  boolean isStalled() {
    return stallNanos > 0;
  }

  /** Runs a step when the running event's syncs have ended, so that it holds up no earlier one. */
  void afterSyncs(Runnable step) {
    if (isStalled()) {
      after(Duration.ZERO, step);
    } else {
      step.run();
    }
  }

  long workerDelayNanos() {
    return workerDelayNanos;
  }

  long backgroundDelayNanos() {
    return backgroundDelayNanos;
  }

  Loss loss() {
    return loss;
  }

  Tap tap() {
    return tap;
  }

  Agenda agenda() {
    return agenda;
  }

  SimNetwork network() {
    return network;
  }

  /** The process at the address that a caller has for a node. */
  @Nullable SimHost hostAt(SimHost caller, int node) {
    Directory directory = caller.directory();
    SimHost newest = running.get(node);
    if (directory == null) {
      return newest;
    }
    long machine = directory.machineOf(node);
    for (SimHost old : displaced) {
      if (old.node() == node && old.isOn(machine)) {
        return old;
      }
    }
    return newest != null && newest.isOn(machine) ? newest : null;
  }

  long wallMillis(int node) {
    return START_MILLIS + nanoTime() / 1_000_000 + clockShifts.getOrDefault(node, 0L);
  }

  void trace(long value) {
    trace = Bytes.mix(trace + value);
  }

  void crashed(SimHost host, Throwable cause) {
    if (host.isAlive() && cause instanceof SimDisk.PowerCut) {
      // A future has caught it on its way to runOn.
      powerLoss(host);
    } else if (host.isAlive()) {
      kill(host);
      // Not called in place, where the crashing code could catch the test's failure.
      agenda.addFirst(() -> onCrash.accept(host.node(), cause));
    }
  }

  private void powerLoss(SimHost host) {
    kill(host);
    host.disk().powerLoss(random);
  }

  private SimHost simHost(int node) {
    return running.computeIfAbsent(node, _ -> new SimHost(this, node, cores, heapBytes));
  }

  private void run(Agenda.Item item) {
    SimHost host = item.host();
    if (host == null) {
      item.run();
    } else if (host.admits(item)) {
      trace(nanoTime() * 31 + host.node());
      runOn(host, item);
    }
  }

  private void runOn(SimHost host, Runnable task) {
    try {
      runWithSyncTimes(task);
    } catch (SimDisk.PowerCut _) {
      powerLoss(host);
    } catch (RuntimeException | Error failure) {
      if (host.isAlive()) {
        kill(host);
        onCrash.accept(host.node(), failure);
      }
    }
  }

  private void runWithSyncTimes(Runnable task) {
    isInNode = true;
    try {
      task.run();
    } finally {
      isInNode = false;
      stallNanos = 0;
    }
  }

  private void failRun(int node, Throwable cause) {
    throw new AssertionError("seed " + seed + ": node " + node + " crashed: " + cause, cause);
  }
}
