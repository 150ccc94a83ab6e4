# Loading a history

Current. The changes here still hold. [A later run](runs/the-write-path-at-full-scale.md#what-holds-a-load) has what bounds a load now, and why the two sides differ.

An import sends as fast as it is taken, so it finds the slowest stage, and tests whether the stages
before it slow down in time. The slowest is the list node.

All figures are from `bench --fraction 0.03 --load-only` (22.4M events) on one local cluster: 8
shards, 2 partitions, and in each data center one list node with 4 threads and a 6 GB heap. The
machine had 32 cores and a load average of 60 to 200 from other work, and each figure is one run.
CPU times are fair to compare. Wall times are not: the load fell from run to run.

## The list node's CPU

A third of the first profile was one line, the read of a post's header. A new follow merges the
author's posts into a feed, and found each one's place by galloping through the feed, with a cache
miss at each comparison. Hash lookups, also misses, were another quarter.

- Ordinals are nearly in time order, so a search on the ordinals themselves guesses the place, and
  about two real comparisons confirm it.
- Comparisons read a four-byte time step, and the 44-byte header only on a tie.
- Below a milestone ordinal, every post is known to be inside a cut without reading it.
- Folds and follower lookups touch 64 rows ahead, so that their misses overlap.
- A slab's index is one array of ints, in place of a map with two arrays.

| | list CPU | per event | live heap | load |
| --- | --- | --- | --- | --- |
| before | 211 s | 9.4 us | about 1.39 GB | 108 s |
| with the above | 149 s | 6.6 us | 1.34 GB (next run) | 109 s |
| and the learnt pace | 144 s | 6.4 us | 1.34 GB | 89 s |
| and the next cut fetched during the build | 143 s | 6.4 us | 1.33 GB | 69 s |

I hoped for 2 to 3 times and got 1.5. The profile is now flat: fold 45%, build 34%, window merges
15%. In the last run the builders were runnable for only half of the load. I suspect that each step
waits for its slowest shard, but did not show it. Another collector with huge pages is untried.

One mistake: the slab's index first used the hash bits that also choose the shard, so all its rows
crowded into one part of the table.

## Memory and disk at full scale, extrapolated

A list node needs about 3.8 GB for the post directory (counted from its layout), and its share of
about 45 GB. That includes a guessed 4 GB for follower rows being split over 64 shards and not 8.
Eight nodes need about 9.5 GB each, seven 10.3 GB, and six 11.3 GB, which leaves a concurrent
collector too little of a 13 GiB heap.

The three log replicas together took 5.4 to 6.9 us of CPU for an event. Each wrote 45 B of log and
22 B of identities, so three replicas of 47M events take 9.5 GB, and up to 3 GB more in compactions.

## Back-pressure between the data centers

Under an import on both sides, mirrored events had fallen 65 s behind. Lagging stores paused the
log's mirror, and cut the mirrored share of each cut, while nothing told the sender.

Now each control leader tells the other how long its cuts wait. The options for using that:

1. Add it to the stores' lag, capped below the refusal. Not built: a cap that is harmless to
   ordinary writes after a partition does not hold back an import over 16 partitions.
2. Slow only bulk requests, by a pause that follows the lag. Lag is the age of the oldest waiting
   cut, so it shows a flood half a second late, and the rate swung.
3. Slow only bulk requests, by a learnt level that the lag leans on (`ImportPace`). Chosen.

A probe wrote four posts a second on each side during the load, and polled for them:

| | worst delay to the other side | probe writes refused |
| --- | --- | --- |
| option 2, one log node frozen for 12 s | 5.1 s, well after the freeze | 693 |
| option 3, three runs | 2.3 s, 1.7 s, 2.0 s | 224, 0, 6 |

A small write still queues behind an import that shares its gateway: its ack took 0.1 to 0.8 s at
the median, against 5 ms.

## Raft followers

No follower left Raft by itself in the two loads whose logs I searched. One that was frozen for 12 s
left, copied, and was current again within 1.4 s while the load went on. So I changed nothing. A
follower on a machine that is always slower than the import would still stay out.

## Skew

Nothing needed fixing. The worst delay to the other data center, with no other traffic:

| | list store | row store |
| --- | --- | --- |
| one event a request, 48 senders (8,900 and 3,200 a second) | 246 ms | 356 ms |
| 80,000 likes a second, half for one post | 236 ms | 567 ms |
| a post reaches 1M followers | 260 ms | 430 ms |
| its delete | 310 ms | 300 ms |
| others' posts, while that author posts every second | 472 ms | 337 ms |

The followers' feeds were otherwise empty. In long feeds a delete costs more, since it copies each.

## Loading into several list nodes

At full scale release 0.6.1 loaded its history in 763 s, with no machine near full. I timed each stage of the live steps on [separate machines](acks.md#the-question-for-separate-machines), and logged what flow control saw.

With one list node of 4 cores a side, the node used **1.0 core,** although its steps followed each other without a pause. **50 to 60% of the slower side's step was the call for earlier posts.** Over half of a history's events are follows, and
each needs its author's posts from the log's directory. A step asked for those only once it had fetched its changes, 2,048 authors at a time for each partition, while its builders were idle.
Such a look-up took a log node 3 µs early in the load and 10 µs after 100M events, waits for a core included. So the load slows as it goes on.

Now three such calls are under way for each partition, and `PostsAhead` makes the next cut's calls, and sorts its posts, while the present step builds. A step uses that only if it has fetched the very same changes, and otherwise does as before.

The figures are thousands of events a second on both sides together, in slots of 8 to 12 s that took turns within two loads, of 112M and 135M events. Each side had four log nodes of 3 cores and three list nodes of 4. Slots in which a load ended are left out.

| | in a load's first minute | later |
| --- | --- | --- |
| one call at a time, and none ahead | 692, 744 | 328, 395, 451, 569, 408: **430** on average |
| three at a time, and none ahead | 601 | |
| **three at a time, and ahead** | 663, 652 | 602, 545, 705, 605, 699, 601, 616: **625** on average |
| that, and content shards built while the posts are awaited | 840 | 626, 608 |
| that, and every core builds | 678 | 528, 571 |
| three and ahead, and every core builds | 489 | 680, 521, both with the next line too |
| three and ahead, and the mirror's wait ignored by flow control | | 624, 557, 650, 571, 743, 651 |

**That is 1.45 times as fast, and not the twice that was wanted.** The last four lines gained nothing that could be told from the noise, and are not in the product. It has not run at full scale, where a partition's directory is twice as large and look-ups should weigh more.

What bounds it now:

- **The slowest list node's build,** which takes 600 to 830 ms of each second late in the load. A step waits for its slowest shard, and uses about two cores meanwhile.
- **Flow control's swing.** A price falls until the stores lag, which shows a second late, and then doubles. So the rate swings between half and 1.3 times its mean about every 8 s. I estimate the loss at a fifth.
  A window on the unapplied work, in place of a rate, would resume at once after each stall. It would also replace most of what protects other users, so it needs all of their fault scripts, and was not tried.
- Early in a load, one side's wait for the mirror held the rate down while the stores were idle. Its links lost 0.3 to 2% of their bytes, and a partition had one pull under way at a time.

The generator used 0.4 cores and parsing 0.3, and the identity index never slowed a leader.

Two fault scripts on imports ran once each afterwards, on three cores of a busy machine. `import_harms_readers.py` passed. **`import_that_turns_dear_delays_others.py` failed:** a post showed abroad after 3.8 s, where 3 are allowed, and no call failed.
Its import took 294 s, against about 110 s on four cores when the script was written. It has [failed before](bugs/import-that-turns-dear-delays-others.md) on busy machines, and release 0.6.1 was not run beside it, so the cause is not known.
Its import has no follows, so it makes no calls for earlier posts. An earlier attempt was interrupted before it had a result.

## At full scale

Release 0.8.0 loaded the full history in 687 s, at 1.4M events a second at first and under 1.0M at the end. No machine was full, but two stages nearly were.

- **A log node's workers** grew from 0.4 to 0.9 cores as the post directory grew, on machines that were 2.2 of 3 cores busy. Every follow read its author's posts from several files.
- **A content shard has one thread.** Each list node held three shards. Most of those with a content shard used 1.6 to 1.9 cores, and the others 1.3. So I infer that this thread was 0.7 to 0.9 busy. Every like and every follow changes two counters.

The hot sets took two thirds of the bytes that left the log. The generator and the gateways for writes used under half a core each.

### Earlier posts come from memory

An author is followed about 44 times and posts 6 times, so most follows find the same posts as the one before. `NewestPostsCache` keeps them until the author posts or deletes. It notes the place of each change, so an answer that was read before it is not kept.
Changing the kept posts in place would save the last seventh of the reads, but would repeat the directory's rules for rivals and deletes.

On [separate machines](runs/what-a-log-machine-spends.md), with 0.06 of the history, the cache was switched off for one slot of 6 s in three. A side's log machines used a median of **11.4 µs for each event with it, and 14.0 without.** The load's rate did not change beyond the noise.
A full-scale partition has three to nine times as many posts as those did, and gains more.

### An import's steps were too large for the list store's fast paths

A profile of a list node had a fifth of its time in taking and freeing blocks, and 7% in following a batch's own queue. A batch had 512 KiB of drafts, and a shard recycled 2 MiB of blocks at most. Both were sized for a live step.
An import's step is many times as large, so nearly every key took a block from a scattered gap, missed the processor's cache when it was read again, and was freed.

One thread applied such steps to one shard of about 500 MB, with made-up keys. The tool is at 80c7c990.

| CPU ns for each key | content: 160,000 counters a step | feeds: 50,000 rows a step |
| --- | --- | --- |
| before | 625 | 1,681 |
| all of a step's short blocks are drafts | 560 | 1,331 |
| and a step's worth of blocks is recycled | 478 | 1,035 |
| a second series, side by side: before, and as it ships | 777, **607** | 1,859, **1,115** |
| the same for steps of a live size | 450, 404 | 960, 940 |

The shard holds 1.5% more pages for it, and goes back to the old limit when pages are short. Drafts stay within a 64th of the reserve, because an append cannot be undone and needs as much again.

Two further tries gained nothing: touching a row's second link and a new key's bucket ahead (556 and 1,219 against 510 and 1,155), and recycling blocks four times as long.

By this arithmetic the content shard allows about 1.5M events a second, so the floor of 480 s is at best just in reach. The goal of 180 s needs more content shards than five, or several threads for one.

### Both together

The trial of the move had both changes and the old flow control. Each side had five log and four list machines, and loaded two fifths of the history in **496 s,** once. A list node's share was that of the full scale, and a log node's a tenth less.
A log node's workers stayed at 0.4 cores to the end, and its machine at 1.5. That cluster had three gateways a side in place of twelve, and fewer machines to wait for, so the full scale will take longer.
