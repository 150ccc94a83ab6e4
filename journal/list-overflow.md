# A full list store overflows onto its disk

Current. It adds to [list-budget](list-budget.md), and closes [full-list-store-refuses-writes-in-a-move](bugs/full-list-store-refuses-writes-in-a-move.md).

## The problem

The specification says that the move never refuses a write. But a team starts the move because its list store is filling, and a full one refused all writes until its first shard had cut over.
With a steady writer on a local cluster, release 0.9.3 refused 251 of 471 writes in such a move.

We had called that unavoidable: a store with no byte left must refuse the event, go stale or drop data. That argument was wrong, since it missed the node's disk.

## The options

| option | result |
| --- | --- |
| Take the write into the log, and let the store fall behind | Not built. After 3 s every read of that side would get 503, which is worse |
| Turn stored entries into references | Not built. It slows those pages for good, and texts and counters would still fill the node |
| Mapped files, added at each report to stay one reserve ahead of the live data | Built first, in 8b75e2b9. The same move took all 820 writes and answered 3,051 reads, at up to 139% of the memory. But it made files on the store's loop, and a replay of a node that was over its memory had to wait for reports. It also left deleted texts on the disk, and used disk pages while memory was free |
| **Mapped files, added by the allocator when data has taken three eighths of the reserve** | Chosen. A replay, a live step and the compactor all get pages in the same way. The node reports only a limit, and control counts that as room, so the halving in a partition needed no change |

Garbage does not count toward that mark, because it comes back within a second, and a fast writer makes several times the store's size in it.
The limit is the node's memory budget again, which keeps addresses in 32 bits with the same alignment up to 16 GiB. It is also half of the free disk, since a replay sorts through scratch files.
That half limits only what is accepted. At first it bound the allocator too, so a node whose disk had filled meanwhile could not rebuild what it had held.
[An independent test](runs/second-check-of-0.10.0.md) showed that on real processes. The fix has a unit test, and that run was not repeated on it.

A file is written with zeros before it is mapped, so a full disk fails that write and not a later store. The first version called `fallocate`, which not every file system has.

A copy that serves nothing never overflows. So a rollback still needs room in memory: the row store is serving then, and nothing is gained by moving to a slower one.

Freed blocks on the disk are zeroed. A block that is moved there can still carry a few bytes of padding from the memory that it came from. The file has no name, so those are as hard to reach as a file system's free blocks.

## Cold pages

A fault on a cold page blocks one of the node's network threads, so that had to be timed. Both list nodes of a local cluster on four cores had a `heap_mb` of 520. The east's was in a cgroup of 720 MiB, and the west's had no limit.
One client posted 4 KB texts by 2,000 authors, and then read 400 random authors' pages of 50 posts, one at a time, twice on each side. This is one run.

| fullness | the east's page cache | the east's p50 and p99, ms | the west's |
| --- | --- | --- | --- |
| 0.83 | 0 | 5.1, 10.5 and 4.2, 6.7 | 5.2, 11.2 and 4.1, 7.2 |
| 1.34 | 112 MiB, which was all of the overflow | 4.9, 7.2 and 5.1, 7.1 | 5.1, 7.7 and 4.8, 6.7 |
| 2.03 | 204 MiB of about 360 | 9.6, 13.9 and 8.8, 13.6 | 4.7, 6.9 and 4.5, 6.3 |

All 875 writes were taken, the slowest in 0.55 s, which was before the overflow began. No read failed, and the node was not killed. The 800 cold pages made 27,120 major faults, at about 0.13 ms each.

So a cold page costs 4 to 5 ms of one thread on this disk, and a node could serve only a few hundred of them a second for each core. Peak traffic on a deep overflow would not hold 30 ms, and was not run.
That is why the move still hurries two minutes before the memory is full, and why the overflow pages an operator.

## An old `heap_mb`

Earlier releases of `deploy` gave a list node on a machine under 8 GiB so much that a full one could be killed. The changelog told operators to lower it. The node now takes no more than today's `deploy` would give it.

## Deletes could lock a full store, in 0.10.0

An unrelated change of timing made `ListRoomTest`'s deletes in a full store fail. With ten other seeds it failed six times, so it had only passed by luck.
A delete adds a removal to each feed, and memory returns only when the compactor rewrites that feed. Steps had taken the pages that it needed for one feed. Nothing could then go on, and after nine seconds the node emptied serving copies and replayed them.
The overflow had made this likely, since it doubled the data beside the same reserve.

| attempt | seeds that failed |
| --- | --- |
| none | 6 of 10 |
| the compactor may go one sixteenth deeper into the reserve | 6 of 10 |
| that, and its rescue begins sooner. It had stood still just above its usual floor | 1 of 10 |
| those, and the shard with the most to win compacts first | 9 of 20 |
| **the sooner rescue, and one more extent on the disk that only the compactor may use** | **0 of 20** |

The floors only ordered who gives way, and an append may take the last page, so no floor kept any room for certain. The extra extent does. A node whose disk has no room for it is as before.
