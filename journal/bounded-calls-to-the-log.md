# Every call to the log does bounded work

## The problem

A call to the log has a fixed timeout, but in 0.12.0 its work depended on one user's history. It timed out, was asked again at the next replica while the first went on, and never ended. Independent tests by models found five cases:
[follows](bugs/follows-of-taken-down-accounts-stop-all-reads.md), [blocks](bugs/list-node-never-returns-after-an-import-of-blocks.md), [the move](bugs/move-stands-still-at-a-restored-spammers-posts.md), [verification](bugs/verification-stands-still-at-a-followed-spammer.md) and [the count of erasures](bugs/erasures-of-a-large-account-get-503.md).
The log keeps those events, so no restart helped.

## What we chose

**One measure of work.** `PostDirectory` counts each record that it reads, shown or not, 16 for a seek and 32 for a look-up of takedowns. The weights are estimates. The tests' figures were under a microsecond for a record read in order, and about 12 for a look-up.

**Three ways to stop,** by what the caller can do with a part.

| call | at its budget |
| --- | --- |
| changes, packed events | the chunk ends early. Callers have always taken any end, so old ones need no change |
| an author's newest posts | the remaining authors get a boundary, which changes no answer and no digest |
| a sum or a count | a part is of no use, so the read goes on in steps, between which other reads run |

**One place that runs them.** `SharedReads` lets a repeat join the read that runs, keeps a slow read's result for 30 s, and drops a read whose callers must have given up. It replaced the joining in `ChangeCache` and the dropping in `ReplayReads`, each of which covered one kind of call.

**A post's first four takedowns lie among its records,** which a reader has in hand anyway. So up to three cost no look-up. One place in the directory's position tells which posts an earlier release has filed. Those, and posts with more takedowns, take one look-up where they took up to four, and it counts against the budget.

**A block's marks travel once,** among the headers. We first only ended a chunk by its marks, which needs no new format and remains for clusters of an earlier version. With that alone, a list node with 64 shards was back 39 s after an import of 150,000 blocks, and with marks sent once after 8 s. These were single runs on a busy host, whose load differed.

## What it gave

`LopsidedHistoriesTest` counted this on 0.12.0, for the costliest task with 2,500 and then 25,000 posts. Now no call may grow in that way.

| history | call | 0.12.0 |
| --- | --- | --- |
| every post hidden | newest posts | 2,404 and 14,328 file reads |
| any | a digest's sum | 0.3 and 3 MB allocated, and up to 3,125 and 50,609 file reads with takedowns |
| blocks, 4,096 shards | a live cut of 64 KiB | an answer of 36 MB, and 180 MB allocated |

A cluster in which 0.12.0 had saved 100,000 hidden and restored posts was stopped and started on this release. Its move ended in 82 s on a very busy host.

## What we did not choose

None of these was built, so they have no measured numbers.

| option | why not |
| --- | --- |
| A cursor in the messages for sums and counts | A directory's columns hash ids with its own secret, so a cursor holds for one replica only. A time is no cursor, since a million posts can share one. And callers of 0.12.0 would still stand still |
| Rebuild the directory at the upgrade, so that old takedowns are cheap too | It reads the whole log, with the archive, and stores are refused meanwhile |
| Keep all of a post's takedowns among its records | The directory's size grows with their square |
| Cache the lists of newest posts that end in a boundary | A list that was cut short in a crowded call would then give references to every later follower |
| Foretell the next chunks' ends after a short chunk | That costs the directory's work 24 times. So costly chunks are fetched one after another |
| Tell the log each call's timeout, or cancel a call by a message | Every query would change. With joining, a read that nobody awaits is wasted once at most |

A count of deleted texts may join only the repeats of its own question. If it joined any count for the same author, one that began before a delete could answer 0 after it. For a like reason, an export's range is shared only until the erasure's horizon moves.

## Tests

`LopsidedHistoriesTest` builds a history for each type of event at two sizes, ten times apart, and counts the file reads, allocated bytes and answer of each call's costliest task, with 4,096 shards. `SharedReadsTest` and `PostDirectoryTest` check the rules and the results.
