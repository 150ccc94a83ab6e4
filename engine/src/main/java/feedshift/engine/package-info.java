/** The row store engine: sorted runs, compaction and snapshots. */
package feedshift.engine;
