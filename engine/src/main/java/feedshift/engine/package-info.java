/**
 * The row store engine: sorted runs, compaction and snapshots.
 *
 * <ul>
 *   <li>{@link RowStore} is a stack of {@link MemoryRun}s over {@link FileRun}s. {@link Upkeep}
 *       merges them as {@link MergePlanner} and {@link Garbage} advise.
 *   <li>A read goes from {@link RunsSnapshot} through {@link TableReader} to a cursor of each run.
 *       {@link Lookups} and {@link Screening} do that for many keys at once.
 *   <li>{@link FileTable} finds a file's blocks through cached summaries, and {@link FileWindow}
 *       reads them. {@link CellCache} keeps merged cells, and {@link ColdRead} keeps a thread from
 *       waiting for the disk.
 * </ul>
 */
package feedshift.engine;
