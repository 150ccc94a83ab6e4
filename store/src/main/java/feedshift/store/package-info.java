/** The list and row roles: shard copies that follow the log. */
package feedshift.store;
