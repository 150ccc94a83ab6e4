/**
 * What a shard keeps of mutes and blocks for reads with a viewer. Home feeds need none of it, since
 * the fan-out takes a restriction for an unfollow.
 */
package feedshift.views.restrictions;
