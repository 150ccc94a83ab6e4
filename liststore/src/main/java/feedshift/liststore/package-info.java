/**
 * The in-memory list store. Each shard is a {@link ListStore}, and all share the node's {@link
 * Pages}.
 *
 * <ul>
 *   <li>Memory: the {@link Allocator} cuts pages into {@link Blocks}, and each table's {@link
 *       Index} finds a key's newest one. Pages in the {@link Overflow} are {@link CheckedPages}.
 *   <li>Writing: a {@link Batch} is built with a {@link BlockWriter} and {@link Drafts}, and the
 *       {@link Appender} adds it, with {@link CellSums}. What it replaces is {@link Retired}, and
 *       the {@link Compactor} gives more memory back.
 *   <li>Reading: a {@link ListSnapshot} sums a row's {@link Parts}. Each is a {@link Link}, which
 *       reads its block's {@link Content}.
 * </ul>
 */
package feedshift.liststore;
