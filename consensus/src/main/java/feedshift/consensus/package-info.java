/** A durable Raft log that guards against old and empty disks. */
package feedshift.consensus;
