/**
 * The log role: ingest, identities, the mirror and replay. {@link LogRole} runs a {@link Replica}
 * of each of the node's partitions.
 *
 * <ul>
 *   <li>Writing: appends wait in the {@code Inbox}, and the {@code Mirror} pulls the other data
 *       center's events. A {@code Leadership} has the {@code Deduplicator} look both up in the
 *       {@code IdentityIndex} and write a {@code LogEntry}. Appends that may repeat an old event
 *       first pass the {@code ColdLookups}, and mirrored events the {@code MirrorLookups}. {@code
 *       AppendPause} spaces entries.
 *   <li>Cuts: the {@code ControlLink} reports the positions that control makes them from. The
 *       {@code OfferedPosition} bounds what it has let control take.
 *   <li>Reading: the {@code RangeService} serves stores, exports and the other side's mirror, and
 *       the {@code OwnWritesService} serves gateways. The {@code LogReader} finds the entries, the
 *       {@code ChunkReader} bounds each call's work, and {@code SharedReads} runs it once. After a
 *       start, the {@code CopyCheck} has the stores compare their copies with the log.
 *   <li>Refills: {@code CopyBack} fetches the home stream from the other data center, and {@code
 *       DivergedEventReplayer} then saves what only an {@code OldLog} holds. The {@code ServedMark}
 *       and the {@code UncommittedEntryFilter} tell which of its entries were never acknowledged.
 *   <li>Seats: {@code SeatChanges} opens and closes the node's {@code Replicas} when log nodes are
 *       added or drained.
 * </ul>
 */
package feedshift.log;
