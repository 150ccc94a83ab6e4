package feedshift.harness;

/**
 * What a run does. Every load machine follows the first one's plan.
 *
 * @param throttle false for the control run with an unthrottled backfill
 * @param unbatched true for the control run that gathers a page key by key
 * @param rollback whether to roll back and move again before finishing
 * @param keepList whether to leave the list store in place at the end
 * @param partitions whether the link between the data centers may be cut
 * @param rowMemoryMb each row node's memory limit in the growth shape, and otherwise 0
 * @param growTo how many times that much data a row node holds in the end
 */
record Plan(
    long seed,
    Scale scale,
    Shape shape,
    Rates rates,
    int warmUpS,
    int baselineS,
    int afterS,
    boolean throttle,
    boolean unbatched,
    boolean rollback,
    boolean keepList,
    boolean loadOnly,
    boolean partitions,
    int rowMemoryMb,
    int growTo) {
  private static final double CHECK_ALL_FRACTION = 0.002;

  Sample sample(Workload workload) {
    return scale.fraction() <= CHECK_ALL_FRACTION
        ? Sample.everything(workload)
        : Sample.hotAndRandom(workload, new Dice(seed).fork(workload.length()));
  }
}
