/**
 * The gateway role: the HTTP API. {@link Gateway} has the routes, and is the place to start.
 *
 * <ul>
 *   <li>The node: {@link GatewayRole} starts one {@link Gateway} for each loop, and they share a
 *       {@link GatewayNode} and a {@link ReadLoop}. Work reaches other loops by a {@link Handover}.
 *       It is ready after a {@link Rehearsal}.
 *   <li>HTTP: {@link HttpConnection} turns bytes into a {@link Request}, {@link Access} checks its
 *       token, and an {@link Exchange} ends in a {@link Response} or a {@link Problem}.
 *   <li>A write: {@link WriteEndpoint} has {@link EventParser} fill an {@link EventBatch}. {@link
 *       LogWriter} hands its parts to each {@link PartitionWriter}, and a {@link Receipt} collects
 *       the outcomes.
 *   <li>A read: a {@link Read} makes a {@link ReadAttempt} at its {@link Query}. That takes a cut
 *       from {@link VisibleCuts}, checks its {@link Freshness}, and lays the viewer's {@link
 *       Overlay} over it. An {@link Answer}, such as {@link PageAnswer}, names the keys whose
 *       {@link Values} a {@link Gather} fetches. {@link ShadowReads} repeats reads in a move.
 *   <li>Limits: {@link HttpConnections} bounds what connections hold, {@link ReadAdmission} the
 *       reads at work, and {@link LargeGathers} large pages. {@link BulkWriter} paces imports.
 *   <li>Whom to ask: {@link StoreRoutes} gives a shard's {@link Route}, {@link Replicas} ranks its
 *       nodes, and a {@link HedgedCall} asks them.
 *   <li>Hubs, in large clusters: {@link HubRole} runs a {@link CutBatcher}, an {@link AppendMerger}
 *       and {@link SampleBatcher}s. A gateway picks its {@link Hubs} in {@link CutSource}, {@link
 *       AppendLink} and {@link LogSampler}.
 *   <li>Clients' tokens: {@link Cursor} and {@link Session}, each in a {@link TokenFormat}. {@link
 *       Paging} makes the cursors, and says what a refresh shows. {@link Chains} serves batchers.
 *   <li>Operators: {@link MigrationEndpoint} over the {@link StatusBoard}, {@link NodesEndpoint},
 *       {@link Export}, {@link AdminRelay} with its {@link RelayedPolls}, and the dashboard's
 *       {@link WebFile}s.
 * </ul>
 */
package feedshift.gateway;
