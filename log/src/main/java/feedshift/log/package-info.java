/**
 * The log role: ingest, identities, the mirror and replay. {@link LogRole} runs a {@link Replica}
 * of each of the node's partitions.
 *
 * <ul>
 *   <li>Writing: appends wait in the {@link Inbox}, and the {@link Mirror} pulls the other data
 *       center's events. A {@link Leadership} has the {@link Judge} look both up in the {@link
 *       IdentityIndex} and write a {@link LogEntry}. Appends that may repeat an old event first
 *       pass the {@link ColdLookups}, and mirrored events the {@link MirrorLookups}. {@link
 *       AppendPause} spaces entries.
 *   <li>Cuts: the {@link ControlLink} reports the positions that control makes them from.
 *   <li>Reading: the {@link RangeService} serves stores, exports and the other side's mirror, and
 *       the {@link OwnWritesService} serves gateways. The {@link LogReader} finds the entries.
 *       After a start, the {@link CopyCheck} has the stores compare their copies with the log.
 *   <li>Refills: {@link CopyBack} fetches the home stream from the other data center, and {@link
 *       CarryOver} then saves what only an {@link OldLog} holds. The {@link ServedMark} and the
 *       {@link Succession} tell which of its entries were never acknowledged.
 * </ul>
 */
package feedshift.log;
