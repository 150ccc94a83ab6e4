package feedshift.host.os;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a move to a part of a shared machine's cores. On a nearly full machine the kernel stops
 * looking for a free core for each thread that wakes, whatever the priority of the others. And no
 * priority reaches a collector or a compiler, since an ordinary user could not raise it again.
 *
 * <p>Even idle threads slow requests once two thirds of the cores are busy. So all of a move's
 * threads share one part, where a burst of compiling displaces the builds and adds no load.
 * Requests run there too. See journal/idle-move.md. Safe on any thread.
 */
public final class Confinement {
  private static final double SHARE = 0.35;

  /** On a smaller machine, a part would leave most of the idle time unused. */
  private static final int LEAST_CORES = 16;

  private final BitSet all;
  private final BitSet part;

  /** The threads that stay on their cores for good. */
  private final Set<Integer> settled = ConcurrentHashMap.newKeySet();

  private boolean isConfined;
  private boolean hasEnded;

  /** Divides the caller's cores. Processes that name the same cluster get the same part. */
  public Confinement(String cluster) {
    this(Linux.allowedCores(), cluster.hashCode());
  }

  Confinement(BitSet all, int place) {
    this.all = all;
    part = partOf(all, place);
  }

  /**
   * Confines the optimizing compiler for good. A move's first second gives every node cold code at
   * once, and their compilers together would fill the machine.
   */
  public void confineCompiler() {
    BackgroundPriority.compilerThreads().forEach(this::settle);
  }

  /** Confines the background threads for good, on a node that digests there while it serves. */
  public void confineBackgroundThreads() {
    Linux.threadsNamed("background").forEach(this::settle);
  }

  /** Confines the calling idle thread for good. */
  public void confineIdleThread() {
    settle(Linux.threadId());
  }

  private void settle(int thread) {
    settled.add(thread);
    move(thread, part);
  }

  /** Confines all other threads of the process, or ends that. */
  public synchronized void set(boolean isWanted) {
    if (isWanted != isConfined && !hasEnded) {
      isConfined = isWanted;
      // A new thread has its parent's cores, so the second pass gets those started in the first.
      for (int pass = 0; pass < 2; pass++) {
        Linux.threads()
            .filter(thread -> !settled.contains(thread))
            .forEach(thread -> move(thread, isWanted ? part : all));
      }
    }
  }

  /** Gives those threads their cores back for good, as before a new program takes over. */
  public synchronized void end() {
    set(false);
    hasEnded = true;
  }

  private void move(int thread, BitSet cores) {
    if (all.cardinality() >= LEAST_CORES) {
      Linux.allowCores(thread, cores);
    }
  }

  /** The move's share of the cores, from a place on. */
  static BitSet partOf(BitSet all, int place) {
    int[] cores = all.stream().toArray();
    BitSet part = new BitSet();
    for (int taken = 0; taken < (int) (SHARE * cores.length); taken++) {
      part.set(cores[Math.floorMod((long) place + taken, cores.length)]);
    }
    return part;
  }
}
