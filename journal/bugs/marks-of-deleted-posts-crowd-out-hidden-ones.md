# Marks of deleted posts crowded out those of hidden ones

## Found by

An independent test of clients' records, by a model.

## How it showed

A reader had seen 700 posts. The author of the newest 100 was muted, the other 600 were deleted, and 500 more came. After the unmute, a refresh showed the 100 again, although the feed had never held over 700.

## Cause

A `top` has room for 1,000 marks, and kept those of missing entries oldest first. The oldest are the first to pass below the floor, after which they are of no use.

## Fix

It keeps the newest first, and those that are dated ahead last, as before.

This only narrows the case. A mark does not say whether its post was deleted or hidden, so with the ages swapped the hidden posts are still repeated. That takes over 1,000 posts in 150 s, which is the rate from which the guarantees allow repeats. The API's page now says that posts which have left the feed count toward it.
To do better, a store would have to give the keys of the deleted entries with each refresh.

## Cost

None.

## Test

`RefreshTest.marksOfOlderPostsThatAreGoneMakeRoomForThoseOfHiddenOnes`, and the script `refresh_repeats_posts_of_a_feed_under_its_limit`.
