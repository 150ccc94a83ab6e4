package feedshift.host.os;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process, or only its optimizing compiler, to a quarter of a shared machine's cores. No
 * priority reaches a collector or a compiler, since an ordinary user could not raise it again. And
 * on a nearly full machine the kernel stops looking for a free core for each thread that wakes. See
 * journal/idle-move.md. Safe on any thread.
 */
public final class Confinement {
  private static final int PART = 4;

  /** On a smaller machine, a part would leave most of the idle time unused. */
  private static final int LEAST_CORES = 16;

  private final int place;

  /** The cores that the process had before, while it is confined. */
  private @Nullable BitSet before;

  private boolean isCompilerConfined;
  private boolean hasEnded;

  /** Processes that name the same cluster get the same cores. */
  public Confinement(String cluster) {
    place = String.valueOf(cluster).hashCode();
  }

  /**
   * Confines the compiler for good. A move's first second gives every node cold code at once, and
   * their compilers together would fill the machine.
   */
  public synchronized void confineCompiler() {
    isCompilerConfined = true;
    BitSet part = partOf(Linux.allowedCores(), place);
    BackgroundPriority.compilerThreads().forEach(thread -> Linux.allowCores(thread, part));
  }

  /** Confines the whole process, or ends that. */
  public synchronized void set(boolean isConfined) {
    if (isConfined && before == null && !hasEnded) {
      before = Linux.allowedCores();
      moveAllThreadsTo(partOf(before, place));
    } else if (!isConfined && before != null) {
      moveAllThreadsTo(before);
      before = null;
      if (isCompilerConfined) {
        confineCompiler();
      }
    }
  }

  /** Gives the cores back for good, as before a new program takes the process over. */
  public synchronized void end() {
    set(false);
    hasEnded = true;
  }

  static BitSet partOf(BitSet allowed, int place) {
    int[] cores = allowed.stream().toArray();
    if (cores.length < LEAST_CORES) {
      return allowed;
    }
    int first = Math.floorMod(place, cores.length);
    BitSet part = new BitSet();
    for (int taken = 0; taken < Integer.parseInt(System.getenv().getOrDefault("LABCORES", "" + cores.length / PART)); taken++) {
      part.set(cores[(first + taken) % cores.length]);
    }
    return part;
  }

  /**
   * A new thread has its parent's cores, so the second pass gets those started during the first.
   */
  private static void moveAllThreadsTo(BitSet cores) {
    for (int pass = 0; pass < 2; pass++) {
      Linux.threads().forEach(thread -> Linux.allowCores(thread, cores));
    }
  }
}
