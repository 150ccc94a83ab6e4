/** Files that have left the local disk: an {@link Archive} over any {@link ObjectStore}. */
package feedshift.runtime.archive;
