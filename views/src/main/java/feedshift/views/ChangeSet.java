package feedshift.views;

/**
 * What a range of one partition changes.
 *
 * @param headers a small header of each post and delete, for every store node
 * @param shards the changes to each shard; empty where there are none
 */
public record ChangeSet(byte[] headers, byte[][] shards) {}
