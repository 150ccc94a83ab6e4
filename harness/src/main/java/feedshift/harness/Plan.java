package feedshift.harness;

/**
 * What a run does. Every load machine follows the first one's plan.
 *
 * @param throttle false for the control run with an unthrottled backfill
 * @param unbatched true for the control run that gathers a page key by key
 * @param rollback whether to roll back and move again before finishing
 * @param keepList whether to leave the list store in place at the end
 */
record Plan(
    long seed,
    Scale scale,
    Rates rates,
    int warmUpS,
    int baselineS,
    int afterS,
    boolean throttle,
    boolean unbatched,
    boolean rollback,
    boolean keepList,
    boolean loadOnly) {
  private static final double CHECK_ALL_FRACTION = 0.002;

  Sample sample(Workload workload) {
    return scale.fraction() <= CHECK_ALL_FRACTION
        ? Sample.everything(workload)
        : Sample.hotAndRandom(workload, new Dice(seed).fork(workload.length()));
  }
}
