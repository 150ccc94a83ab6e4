/**
 * What a shard keeps of closed accounts. Their posts and comments need none of it, since the log
 * takes those away as if they were deleted. Their follows, likes, mutes and blocks stay stored, and
 * reads pass them.
 */
package feedshift.views.accounts;
