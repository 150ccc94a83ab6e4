package feedshift.views.changes;

/**
 * What a range of one partition changes.
 *
 * @param headers a {@link Header} for each post that enters or leaves feeds, for every store node
 * @param shards a {@link Slice} for each shard; empty where nothing changes
 */
public record ChangeSet(byte[] headers, byte[][] shards) {}
