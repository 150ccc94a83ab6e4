package feedshift.control.ledger;

import feedshift.core.config.Sharding;

/**
 * The two row stores of a second move, by their numbers. The log has their shards too, so that a
 * replica can follow it with an older cluster file. It is stored, so its fields cannot change.
 */
public record RowStores(int source, Sharding sourceSharding, int target, Sharding targetSharding) {}
