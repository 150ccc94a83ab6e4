# The gateways' hot set

Current. [The manual's page](../docs/internals/hot-set.md) says how it works. This is why.

## The problem

On separate machines at full scale, 0.6.1's page p99 on the row store was 35 to 45 ms in an ordinary second, against a floor of 30. A slow page spent 31 ms in its gather, which
waits for the slowest of up to eight nodes. Fewer packets took off a tenth. Bare messages without a gather had half the median and a p99 of 13 to 25 ms. A stand-in that made the content up
gave about 25 ms. It also showed that **the pages that still gather then set the p99,** and that the 5% of pages that follow their reader's own post are too many to leave.

## Reading at any recent cut

A page has its cut from control, and the set must answer at exactly that one, while it is already applying later ones.

| option | verdict |
| --- | --- |
| Follow only the visible cut, and keep one version | Not built. The set would hear of a cut when the reads do, so it would miss for the 10 to 20 ms of each fetch, out of every 50 to 100 |
| Change values in place, with a ring of undo records | A standalone prototype did: 0.15 cores and 60 µs a page. But a key could enter only with its value at the very cut being applied. The set runs ahead of the stores, so a page's answer comes too late. It needs placeholders that collect changes, a second gather, and something else again for a copy from a sibling |
| **A table as of an older cut, under one immutable hash table of changes for each later cut** | Chosen. The changes are kept for all keys, held or not, so a value at **any** cut of the window can enter. Misses, new posts, a sibling's items and the check against the stores are all one path. A read probes three to five more small tables |

Each item has the number of the cut from which its value holds. Folding and reading skip the changes that it has already, so one rule covers late entries and a reader that races with a fold.

The row store cannot use this table for its counters, as was hoped. It evicts, and its counters have 31 bits.

## New posts, and a reader's own

A like, an edit or a delete may come before its post, so the log's changes alone do not give a new post's value.

| option | verdict |
| --- | --- |
| Gather each new post from the stores | Kept as the fallback. It costs 15,000 posts a second for each gateway at peak, and in an import every gateway would read back every post. A page after its reader's own post always gathers, so at most 95% of `standard`'s pages could be whole |
| Have the log send the post's past with the own writes | Not possible. Likes are in their actors' partitions |
| **A Bloom filter of every key that an event has named** | Chosen. A key that it lacks is zero, exactly. A false positive only costs the fallback. It takes 256 MiB of a 9 GiB set, which is 40 bits for each of 53M keys. A set that has followed from the first event never asks a store, but for its checks |

The filter is complete only if the set, or the one that it was copied from, has seen the whole log. Otherwise a page asks for its reader's new post as soon as the log names it, beside the row.
A page after a follow took three trips in turn: the row, the row with the follow, and the new author's posts. The last two now also start when the log answers, on a guess.
`HotSetTest` delays the store by 20 ms and counts one trip after a post, a follow, an unfollow, an edit and a delete. The guessed calls still start one round trip to the log later than the row.

## Which posts leave

My first plan was a plain ring, where the first in is the first out. By arithmetic that fails after every warm-up. A minute's new posts land among the oldest ones of the copy, and are evicted in their prime.
Each then costs a miss: about 600 a second for a quarter of an hour, against 1,700 pages. Readers who scroll far would flush the newest posts in the same way.

So the ring's tail is swept. It drops the oldest eighth by the posts' times, which it learns from a sample of 256, and moves the others to the head. In a ring that is in order, nothing is moved.
The same threshold keeps old posts from entering, so an import of old history cannot push the newest out. Authors and restaurants share the ring, and rank by when they last got a post.

A user has only the three counts that a page shows. The others rise with every like, and would double the random writes.

## Filling it

| option | verdict |
| --- | --- |
| From misses and new posts alone | The last resort. It takes 15 minutes for first pages, and never completes the filter |
| A scan of the content shards | Not built. The stores scan only whole tables, and the list store in no order, so it needs a pinned snapshot and a session on each. It is the right next step for logs that are too long to replay, or archived |
| **A copy from a sibling** | Chosen. Each part names a cut that both can read, so neither pauses |
| **A replay of the log by one gateway** | Chosen where no sibling has all keys. It is the follower's own long step from cut 0, so it cost a few lines |

**A wrong first rule:** a set that trailed by over 72M events was emptied. A full-size import takes about 180 s of the set's thread, by the figures below, so one of three minutes could have emptied every set at once.
The one replay would then have been dropped as well. Now a set is emptied only where the log is too long to replay.

A new era empties the set. That is more than is needed after a plain restart of all of control, but one comparison covers every way in which a cut's number can be used again.

## Figures

`HotSetBenchmark 9248 1`, in the gateway's tests, is one thread with no network, on a machine of 32 cores that was overloaded by other work. It loads 44M posts, and then takes 300,000 events and 1,700 pages a second.
Its pages are a model: 40 followed authors who post at random, and one page in ten a next page. The two live rounds gave:

| | |
| --- | --- |
| held in 9,248 MiB | 40.2M items, of which about 9M are authors and restaurants |
| changes taken in | 9.6 and 9.7 MB/s |
| decoding them | 0.024 and 0.020 cores |
| folding them into the table | 0.106 and 0.098 cores |
| looking up a page's 150 keys | 95 and 90 µs, so 0.16 cores at that rate |
| whole pages | 99.89% and 99.86% |
| loading the 44M posts | 75 s of CPU. The history's 300M likes would add about 100 s |
| reading the set for a sibling | 7,096 MB in 31 s of CPU. One part is under way at a time, so I expect a copy to take two minutes |

The floor of a fold is two cache misses for each key, for the index and the record. At about 25,000 keys a cut and 100 ns a miss that is 0.05 cores without overlap, so the fold has room left. A page's floor is about 500 cache lines.

`bench --scale small` had `hot_page_share` 1.0 in every phase, and no wrong answer in 219,991. Its whole history fits the default set.

A second run had `hot_set_mb` 6, which is to its data what 9 GiB is to the full data, so the sets overflowed during the load. The share was 0.996 in the baseline, 0.995 in the move and 0.997 after it, with no wrong
answer in 197,342. One gateway was killed in the baseline, which failed five calls, and it copied its sibling's set in under a second. The four sets compared 846,000 values with the stores' and found no difference. One read in all met a set that lacked its cut.
The machine was overloaded, so neither run says anything about latency. Nothing here has run at `box` or on separate machines.

## Checks

- `ContentsTest` compares every read with a model, through admissions at old cuts, evictions, steps in parts and emptying, also from a second thread.
- In the simulation each gateway draws a budget from 8 KiB to 1 MiB, or none. In 30 fresh seeds 6,837 pages came from a set and 3,819 gathered. The sets were copied 17 times, replayed 34 times and emptied 10 times.
- Seed 500023 failed on an early commit. It is the checker's [known false alarm](bugs/chaos-forbids-a-rival-taken-on-old-disks.md): a side that was vouched for on old disks took a rival of a post that it had forgotten.
- A planted bug skips the changes that are not folded yet. The history checker finds it with the set's own check removed, and that check finds it too.

## Open

- Shadow reads repeat only what real pages send. So a trial before a cutover no longer proves that the row nodes can carry every gather, and it warms their gather code less. Shadowing whole gathers would load the move as much as in 0.6.1.
- The log sends each set all of a content shard's changes. The users' counts of likes and follows, and in a cluster that is not split the feeds' changes too, are dropped on arrival.
- A set that trails by more than the log's 16 MiB of cached changes makes the log derive them again, until it is 64 cuts behind and is paced.
- Pages read from the set only once their row has come, and a next page that misses pays a whole gather's round trip for a few keys.
