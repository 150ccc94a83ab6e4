/**
 * The list and row roles: shard copies that follow the log. {@link StoreRole} reports to control,
 * and obeys its plan.
 *
 * <ul>
 *   <li>What is held: {@link Copies} opens each {@link Copy} in the role's {@link Storage}, and
 *       {@link CacheBudget} divides the heap. The {@link Room} stops what does not fit, and a
 *       {@link ListForecast} tells control what is still to come.
 *   <li>Writing: the {@link Advancer} picks copies and a cut from the {@link CutHistory}, and the
 *       {@link StepPlanner} makes their {@link Step}. Each {@link PartitionFetch} brings changes
 *       from the {@link LogClient} or the {@link Relays} into a {@link Spool} and a {@link
 *       PostCollector}, and appends one run to each copy. {@link Peers} says how it shares the log
 *       with other nodes.
 *   <li>Reading: {@link ReadService} answers from the {@link OpenShards}, each a {@link Version} at
 *       the cut. Cold and long reads wait in the {@link ReadQueues}.
 *   <li>Verification: the {@link Digester} sums a copy up for control. The {@link Throttle} paces
 *       it, and replays too. Beside a log, a node's bulk transfers take {@link DiskTurns}.
 *   <li>A first start: the {@link StepRehearsal} warms the code of steps and reads up.
 * </ul>
 */
package feedshift.store;
