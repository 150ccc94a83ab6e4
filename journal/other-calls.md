# Everything else that users call

Current for the method. Its figures are those of releases 0.1.0 and 0.2.0.

The benchmark's feeds are short and its posts spread out. `bench calls` tries the opposite. All runs
were on 8 cores of a shared machine whose load stood between 40 and 80, so only large gaps count.

## Suspects from reading the code

**Removals.** An unfollow writes a removal for each of the author's posts, and a read passed each
removal and its entry with two looks at the post directory. But a removal and its entry add up to
nothing wherever they belong in the order. So the reader now drops such pairs by comparing the four
bytes, and reads a header only when it needs one. This went in before the first run, so I have no
figure for the old way. What is left is linear, at 1.5 ms (list) and 10 ms (row) for a million.

Skipping in logarithmic time would be wrong: two runs can agree at both ends of a stretch and differ
inside it. The cure for the rest is a merge that a read asks for. I did not build it, since it
would rewrite a whole shard for one feed.

**Ties.** Entries within four seconds were sorted by comparing headers, read anew each time.

## Run 1: 20,000 and 200,000 posts

Every answer was right. The 1x half ran under heavier load, and its reads were slower than the 10x
half's. The worst gap was the ties, and a follow holds up the data center's next cut.

| until the next page shows it, ms | 200,000 posts, run 1 | 1,000,000 posts, run 2 |
| --- | --- | --- |
| follow, a post a second: list, row | 95, 207 | 449, 545 |
| follow, all tied: list, row | 362, 476 | 186, 414 |
| unfollow, all tied: list, row | 406, 748 | 129, 207 |

Between the runs, ties of more than eight began to read each header once and use the radix sort.

## Run 2: 100,000 and 1,000,000 posts

Only `verify` grew more than tenfold, from 0.55 s to 10.0 s.
With run 1 (0.42 s at 20,000 and 2.2 s at 200,000), the larger sizes lie on one line, at 10 to 11 µs a
post, and 0.55 s is the odd one out. I did not profile it.

## Runs 3 to 5: the same sizes in 5 GiB of heaps

A row node then has 284 MiB. The worst gap was no time, but a crash: twice, all six row nodes ran out of heap.

| run | commit | what happened | cause | cure |
| --- | --- | --- | --- | --- |
| 3 | 2f39c8b | the third move, seconds after a rollback | a closed store's flush timer held its post directory for up to 30 s: 86 MB stayed live, and 11 MB afterwards | closing cancels the timer |
| 4 | f38a8dc | the first move | one step took 1.9M posts. The spool may have a third of the heap and the posts' sort nearly half, beside the directory; only a log of little but posts reaches both limits | `SortingRoom` adds them up, and ends the range early |
| 5 | 4b0a8c9 | passed | | |

A lower limit on posts alone would have been simpler, but would split the `full` history's backfill in two.
By the new estimate that history needs a third of a 12.8 GiB heap, of the 60% allowed. That is arithmetic, not a
run. The same 2M posts now replay in three steps, with at most 187 MB live after a full collection.

The same fault had a worse form. With 15 shards moved and cached, starting the 16th killed all three serving row
nodes (1.6M posts, the same heaps), since any backfill sorts every post. A rebalance takes the same path. The room now
also leaves out what the live copies hold, and that shard replays in three steps.

A profile of `verify` in run 3 had over 80% of a row node's samples in comparisons, most of them reading the headers
of tied posts. It merges the runs that a follow and an unfollow left. I left it, since it grew only 5.6 times in run 5.

## Runs 6 to 9: the two calls that grew too much

Run 5 had a list store's unfollow at 13.8 times, and its page of 200 long texts at 18. These runs had 4 cores, and
the collector's log. It showed one cause for both: the list node's 340 MB did not fit the old generation, so each 100 MB
of garbage cost a full collection of 70 to 120 ms.

| run | commit | unfollow, ms | 200 long texts, ms | rebuild, ms |
| --- | --- | --- | --- | --- |
| 6 | cd900fe | 197, 658 | 10.5, 96.1 | 510, 4,906 |
| 7 | 55bf9ee | 91, 624 | 5.1, 83.3 | 523, 5,832 |
| 8 | the same, with `-XX:NewRatio=7` | 61, 549 | 5.9, 17.4 | 627, 5,182 |
| 9 | 12cea88, where that is the default | 248, 411 | 8.5, 20.3 | 607, 4,976 |

Between runs 6 and 7, a large answer came to be encoded into one array of the right size, where doubling had left 17 MB
of garbage and a copy 6 more. A fold also stopped searching for each of an unfollow's removals. **That hardly moved
either figure**, since the page's median still met a full collection. The larger old generation cures the page, so
766e8eb made it the default for list and row nodes with less than 512 MiB of heap. Run 6 shows that the unfollow's 13.8 was one unlucky sample.

Run 9 was release 0.1.0's table. Nothing grew more than tenfold, and `verify` came nearest, at 9.4.
A row store's follow of the large author took 1,107 ms at 10x, against 730 in run 7. It is one sample, on a machine whose load
rose from 9 to 52 during the run. In run 8 `/readyz` took 20.8 ms at 10x, against 0.1 or less in runs 7 and 9, and I did not find out why.

## Release 0.2.0

A run at 6c49f3d met a load of about 120, and its row store's calls were up to five times slower at the small size than at the large one. The run at b1a93a1, at
a load of 12 to 39, is the table in [its own entry](runs/call-costs-of-0.2.0.md). In both, only a batch of 10,000 events grew more than tenfold, since it is paced as an import.
