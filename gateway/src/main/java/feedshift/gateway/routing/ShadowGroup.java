package feedshift.gateway.routing;

/**
 * Shards whose shadows go to the same nodes.
 *
 * @param copies those that are live take turns, as they would with real reads. The others get as
 *     much again, which shows when they are fit
 * @param shadowed a bit for each of them that is sent its turn
 */
public record ShadowGroup(Route copies, int shadowed, int[] shards) {}
