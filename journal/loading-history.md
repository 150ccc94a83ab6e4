# Loading a history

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
