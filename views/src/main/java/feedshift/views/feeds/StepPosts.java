package feedshift.views.feeds;

import org.jspecify.annotations.Nullable;

/**
 * The posts that one step delivers, worked out once for all of a node's shards.
 *
 * @param changes the posts that enter and leave feeds in the step's range
 * @param earlier the newest posts, as of the range's end, of every author whom the range has a
 *     follow of. A range from the very beginning has them all among its changes, and this is null
 */
public record StepPosts(PostTable changes, @Nullable PostTable earlier) {
  boolean isFromStart() {
    return earlier == null;
  }

  /** What a new follower's feed is filled from. */
  PostTable forNewFollowers() {
    return earlier == null ? changes : earlier;
  }
}
