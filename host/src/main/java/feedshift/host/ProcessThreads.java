package feedshift.host;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Has the rest of a process yield while nobody waits for it and others need the machine: its loops,
 * its collector and its compilers, which no pace can reach. Row nodes that share a machine meet new
 * code in the same second, so they all keep their optimizing compilers to the same few cores.
 */
final class ProcessThreads {
  static final String OPTIMIZER = "C2 Compiler";

  private static final int OPTIMIZER_CORES_ONE_IN = 6;

  private final IntPredicate isBackground;
  private final BitSet allCores = Linux.allowedCores();
  private final BitSet fewCores = new BitSet();
  private final int usualNiceness = Linux.niceness();
  private boolean isYielding;

  /** Background threads have a priority of their own. */
  ProcessThreads(IntPredicate isBackground) {
    this.isBackground = isBackground;
    int cores = allCores.cardinality();
    allCores.stream()
        .skip(cores - Math.ceilDiv(cores, OPTIMIZER_CORES_ONE_IN))
        .forEach(fewCores::set);
  }

  void setYielding(boolean yields) {
    if (yields == isYielding) {
      return;
    }
    isYielding = yields;
    Linux.threadsNamed("")
        .filter(isBackground.negate())
        .forEach(threadId -> {
          if (yields) {
            Linux.demote(threadId, Linux.Policy.BATCH, BackgroundPriority.NICENESS);
          } else {
            Linux.setOrdinary(threadId, usualNiceness);
          }
        });
    Linux.threadsNamed(OPTIMIZER)
        .forEach(threadId -> Linux.confine(threadId, yields ? fewCores : allCores));
  }
}
