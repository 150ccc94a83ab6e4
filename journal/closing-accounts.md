# Closing an account

A `close` is one small event that must end all of an account's posts and follows in one cut, in any order of arrival. The options below were weighed by reading the code. Only the chosen ones were built, and none has been timed yet.

## The posts

| option | against |
| --- | --- |
| The log's leader sends a delete for each post | It saves further events, raises counters, and shows a half-closed account meanwhile |
| Reads leave out closed authors | Every page pays, and ratings must still be lowered restaurant by restaurant |
| The log derives a removal of each post for every feed | Followers get references to the author's row, and their pages then pass 400,000 void entries for 200,000 posts |
| **One header resets the author in users' feeds, and only restaurants and the post's own cell hear of each post** | About 63 bytes for each post, in one step |

The last cost is bounded in three ways. A range ends early once its closes have ended 50,000 items. A gateway asks the log for an account's size, and paces large closes. It refuses one of over 500,000 items, whose changes would take half of the largest answer between nodes.
To lift that limit, one event's changes must be able to travel in several answers, which no fetch, relay or hot set can take today.

## The follows

The main tables have follows by followee, so nothing lists a user's own. A marker in the closed user's feed makes it read as empty instead.
The view `graph` must take the user out of each followee's list, and does need that index. In the post directory it would cost every cluster a cell for each follow, and a rebuild in the upgrade. So it is a second directory, kept only while that view is on.

## What went wrong

- A closed user's own later follow showed in their reads, since the gateway lays own writes over the cut and did not know of the close. The first sweep of seeds found it. The log cannot answer that, because only the read's cut counts. So a close always deletes the post with id 0, and such a read gathers that one state too.
- For that, the close's delete at first outranked every real one. Copies then differed in 5 of 16 seeds: a close skips posts that were deleted before its range, and ranges differ between copies. It now wins only for id 0, and all 16 pass.
