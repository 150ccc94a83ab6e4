/**
 * The load generator and its reference model. They reach the product only over HTTP and through its
 * launcher, and share no code with it. {@code history} has the history checker, and {@code chaos}
 * the fault run.
 *
 * <ul>
 *   <li>Commands: {@link BenchCommand} and {@link DemoCommand} make a {@link Run} from a {@link
 *       Plan}, on a {@link LocalCluster} or a running one. {@link CallsCommand} runs {@link
 *       TimedOperations} on the {@link Extremes}.
 *   <li>What is sent: the {@link Workload} is a pure function of the seed, built from {@link
 *       Scale}, {@link Mix}, {@link FollowGraph}, {@link Words} and {@link Dice}. {@link Past}
 *       shows its history to other stores.
 *   <li>A {@link Shape} adds a {@link Swell}, or {@link SideStream}s for the {@link HeavySenders}:
 *       those of the {@link Stars}, or the import that {@link Growth} runs against the {@link
 *       RowNodes}.
 *   <li>A run: the {@link Loader} sends the history. Then the {@link Script} has the {@link Mover}
 *       take each {@link Phase} under {@link Traffic}, whose every {@link Lane} has {@link
 *       LiveWrites}, {@link LiveReads} and {@link Probes}. A {@link LaneDriver} sends them, one
 *       {@link Stint} at a time.
 *   <li>HTTP: a {@link Client} spreads each {@link Request} over {@link GatewayPool}s, and {@link
 *       Admin} makes the operator's calls.
 *   <li>Checks: {@link PageRules}, {@link OwnWrites}, {@link Partitions}, {@link Floors} and {@link
 *       EpochWatch} judge live answers, and the {@link FinalCheck} compares a {@link Sample} with
 *       the {@link Model}. All count in {@link Findings}.
 *   <li>Figures: {@link Measurements}, {@link Reasons}, {@link NodeWatch} and {@link Usage} become
 *       the {@link Report} and the {@link Timeline}.
 *   <li>Several load machines form a {@link Team}, and several rounds share a {@link RunState}. By
 *       {@link Handovers}, a starved machine gets {@link Relief} from the others.
 * </ul>
 */
package feedshift.harness;
