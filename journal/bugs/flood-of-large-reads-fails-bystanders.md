# A flood of large batches or comments failed others' reads

## Found by

An independent test under overload, by a model.

## How it showed

Up to 1,000 callers asked for 200 comments, or a batch of 200 posts, of 32 KiB each. Then 3 to 6 of a bystander's 190 to 240 calls failed, since the stores were overloaded.

## Cause

Only a plain page could be refused unread, by a hint for its feed and cursor. Any other read was refused after its first gather, which had fetched 300 KB. In the simulation, 300 such reads fetched 102 MB, and two of them were served.

## Fix

Once a read knows its posts, and before it gathers them, it reserves [their known sizes](batches-of-long-posts-refuse-other-readers.md) or is refused. That covers pages, refreshes, batches and comments, and the hints for pages are gone.

## Cost, and what remains

A page that is refused now costs its row first. Reads look sizes up only for a second after the loop has fetched a slice of long posts.
A loop knows 8,192 posts, so a flood in which every read names other long posts still gets its first gathers.

## Test

`LargeAnswersTest.aFloodOfLargeReadsIsRefusedBeforeItsPostsAreGathered` counts the bytes.
