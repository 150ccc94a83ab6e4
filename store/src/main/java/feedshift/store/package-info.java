/**
 * The list and row roles: shard copies that follow the log. {@link StoreRole} reports to control,
 * and obeys its plan.
 *
 * <ul>
 *   <li>What is held: {@code Copies} opens each {@code ShardReplica} in the role's {@code Storage},
 *       and {@code CacheBudget} divides the heap. The {@code Room} stops what does not fit, and a
 *       {@code ListForecast} tells control what is still to come.
 *   <li>Writing: the {@code Advancer} picks copies and a cut from the {@code CutHistory}, and the
 *       {@code StepPlanner} makes their {@code ApplyBatch}. Each {@code PartitionFetch} brings
 *       changes from the {@code LogClient} or the {@code Relays} into a {@code Spool} and a {@code
 *       PostCollector}, and appends one run to each copy. {@code Peers} says how it shares the log
 *       with other nodes.
 *   <li>Reading: {@code ReadService} answers from the {@code OpenShards}, each a {@code Version} at
 *       the cut. Cold and long reads wait in the {@code ReadQueues}.
 *   <li>Verification: the {@code Digester} sums a copy up for control. The {@code Throttle} paces
 *       it, and replays too. Beside a log, a node's bulk transfers take {@code DiskTurns} by the
 *       machine's {@code DiskClock}.
 *   <li>Repair: {@code Shipping} fills an empty row copy of a moved shard from a sibling's files.
 *   <li>A first start: the {@code StoreWarmup} warms the code of steps and reads up.
 * </ul>
 */
package feedshift.store;
