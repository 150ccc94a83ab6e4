/**
 * The row store engine: sorted runs, compaction and snapshots.
 *
 * <ul>
 *   <li>{@link RowStore} is a stack of {@link MemoryRun}s over {@link FileRun}s. {@link Upkeep}
 *       merges them as {@link MergePlanner} and {@link Garbage} advise.
 *   <li>Small runs can go into a {@link Memtable} instead, which is sorted only for its flush.
 *   <li>A read goes from {@link RunsSnapshot} through {@link TableReader} to a cursor of each run.
 *       {@link Lookups} and {@link Screening} do that for many keys at once.
 *   <li>{@link FileTable} finds a file's blocks through its summaries, and {@link FileWindow} reads
 *       them. {@link ColdRead} keeps a thread from waiting for the disk.
 *   <li>A table's {@link Packing} makes its cells smaller in files. {@link PackedCursor} undoes it.
 *   <li>The {@link NodeCache} holds those summaries, and a {@link CellIndex} or the blocks of each
 *       {@link HotTable}. For a table of short rows the index has only their {@link Outlines}.
 *       {@link CacheLoans} lends what it does not use.
 * </ul>
 */
package feedshift.engine;
