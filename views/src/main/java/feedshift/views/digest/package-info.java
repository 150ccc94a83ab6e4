/** Summaries of a shard by which its copies are compared. */
package feedshift.views.digest;
