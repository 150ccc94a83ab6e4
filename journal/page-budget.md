# A page has a budget, and readers pay for a merge

Current.

## The problem

An unfollow is one marker and a delete one removal, so their entries stay in the row until a merge meets them. A reader who had followed and left 3,000 authors of 250 posts
had an empty page that took 67 to 544 ms, on the network thread. Eight such clients gave other users 503. A deep page behind 3,000 references read a row for each, in up to 479 ms, and
100 such readers filled the disk readers' queue.

## Keeping others unharmed

| option | against |
| --- | --- |
| stop at the budget, and return a short page | the specification promises full pages |
| send long reads to the disk readers, as before | there are 32 of them, so they take every core, and cold reads wait behind them |
| a queue at the gateway | it cannot know that a row is full of void entries, and each gateway would have its own |
| **one long read at a time on each store node, with 16 places** | a reader of over 256 shared rows gets 503 while others abuse that node |

The refusal has a reason of its own. With the usual one, a gateway asked every replica, retried until its deadline, marked them all as suspect and reported them to the cutover's guard.
A test then showed that it still asked twice, since the first read of a row is a guess at the cut.

## Making the page cheap again

| option | against |
| --- | --- |
| rewrite the one row | it needs a marker that voids a whole row, which is a new format |
| merge whenever a read passes its budget | one client could keep a shard of 2.6 GB merging for ever |
| **merge once readers have passed as many void bytes as the shard holds** | a lone reader of 750,000 void entries in such a shard has 200 slow pages first |

The last spends on merges at most what the readers have already wasted, and has no threshold to tune. A merge that includes the oldest file now also drops the unfollows' markers, which used to stay for good.
The list store joins a row's links soon after it gets a marker, so it needs no such rule.

Until the merge, that still refused a few dozen readers of one feed. [A node now remembers](bugs/first-page-behind-dead-entries-is-slow.md) what the first one has found.
