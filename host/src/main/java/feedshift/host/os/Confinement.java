package feedshift.host.os;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a move to a part of a shared machine's cores. On a nearly full machine the kernel stops
 * looking for a free core for each thread that wakes, whatever the priority of the others. And no
 * priority reaches a collector or a compiler, since an ordinary user could not raise it again.
 *
 * <p>So idle threads have a third of the cores, and other confined threads a further quarter.
 * Requests run on those too, and take about half. See journal/idle-move.md. Safe on any thread.
 */
public final class Confinement {
  private static final double IDLE_PART = 1.0 / 3;
  private static final double OTHERS_PART = 1.0 / 4;

  /** On a smaller machine, a part would leave most of the idle time unused. */
  private static final int LEAST_CORES = 16;

  private final BitSet all;
  private final BitSet ofIdleThreads;
  private final BitSet ofOthers;

  /** The threads that stay on their cores for good. */
  private final Set<Integer> settled = ConcurrentHashMap.newKeySet();

  private boolean isConfined;
  private boolean hasEnded;

  /** Divides the caller's cores. Processes that name the same cluster get the same parts. */
  public Confinement(String cluster) {
    this(Linux.allowedCores(), cluster.hashCode());
  }

  Confinement(BitSet all, int place) {
    this.all = all;
    ofOthers = partOf(all, place, 0, OTHERS_PART);
    ofIdleThreads = partOf(all, place, OTHERS_PART, IDLE_PART);
  }

  /**
   * Confines the optimizing compiler for good. A move's first second gives every node cold code at
   * once, and their compilers together would fill the machine.
   */
  public void confineCompiler() {
    BackgroundPriority.compilerThreads().forEach(thread -> settle(thread, ofOthers));
  }

  /** Confines the calling idle thread for good. */
  public void confineIdleThread() {
    settle(Linux.threadId(), ofIdleThreads);
  }

  private void settle(int thread, BitSet cores) {
    settled.add(thread);
    move(thread, cores);
  }

  /** Confines all other threads of the process, or ends that. */
  public synchronized void set(boolean isWanted) {
    if (isWanted != isConfined && !hasEnded) {
      isConfined = isWanted;
      // A new thread has its parent's cores, so the second pass gets those started in the first.
      for (int pass = 0; pass < 2; pass++) {
        Linux.threads()
            .filter(thread -> !settled.contains(thread))
            .forEach(thread -> move(thread, isWanted ? ofOthers : all));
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

  /** A share of the cores, after skipping another share of them from a place on. */
  static BitSet partOf(BitSet all, int place, double skipped, double share) {
    int[] cores = all.stream().toArray();
    long first = (long) place + (int) (skipped * cores.length);
    BitSet part = new BitSet();
    for (int taken = 0; taken < (int) (share * cores.length); taken++) {
      part.set(cores[Math.floorMod(first + taken, cores.length)]);
    }
    return part;
  }
}
