# A shorter move

Current. Four changes save processor time or disk traffic, above all with the optional views on. **The `standard` move did not get shorter, and [at `box` it was slower](#runs-at-box).**

## The problems

Release 0.9.0 [moved `box`](runs/box-runs-of-0.9.0.md) in 78 to 83 s, which is 9% slower than 0.8.0. With both optional views on it took 212 s. At full scale it took 144 s.

## Why the views cost so much

I profiled `bench --fraction 0.004 --shape social --page-factor 0.5 --memory-gb 13`, with both data centers on four cores.

| on one row node | main tables | `graph` | `likes` |
| --- | --- | --- | --- |
| fetched, MB | 115 | 112 | 48 |
| stored for each of 16 shards, MB | 15 | 10 | 4 |

So the views make the fetch 2.4 times as large and the files 1.9 times, and the log is scanned three times. That much is inherent in their design. Two costs were not:

- **The views sorted through the disk.** A view has a sixth of the main tables' memory. The node wrote 1,064 MB for about 480 MB of files, and at `box` the disk sets the time.
- **The node's cache took 23% of all background time.** For each table of each new file, it searched for its level with about 23 passes over all its parts. The views add many small files.

## The changes

| change | its gain |
| --- | --- |
| The cache adds up its ranks in one pass, and searches only the rank that fits in part | `makeRoomFor` took 22.5 CPU-s on the six row nodes, and is no longer among the profile's first 90 methods |
| A view's backfill waits for the main tables' build and borrows its memory (`ReplayMemory`). Its lists are sorted a few rows at a time, and kept in their stored form | These two were measured only together. The views' builds fell from 25.6 CPU-s to 20.8. Spilling sorted runs had taken 7.1, and left the first 90 methods too |
| A merge reads 1 KiB ahead in each of its runs | In two turns, a record of 16 runs took 34 and 37 ns in place of 36 and 41. With 64 runs it was 44 and 45 for 64 and 72, and with 200 it was 76 and 67 for 80 and 84. A single run costs 1 ns more |
| The buffers of direct I/O lie in huge pages | 20 to 50% more bytes through a busy disk, as below. **No gain where the cores are the limit** |

With all but the read-ahead, the same profiled run took 270 s in place of 289, and the row nodes' background threads took 72 CPU-s in place of 100. Each ran once, with no wrong answer.
Those four cores were full, so the move ran at its lowest pace, and its time says little about `box`. I did not record the second run's written bytes.
By arithmetic, a row node at `box` now puts 16 GB through the disk in place of 25.

### Huge pages

The virtio disk here has a queue of 256 descriptors, and no indirect ones. A buffer in small pages takes up to one for each 4 KiB, so a transfer of 960 KiB can fill the queue.
A C program ran direct transfers beside 24 logs that sync about 150 times a second each. Each figure is from two turns of 0.7 s, on a disk that others used too.

| transfers | MB/s: small pages | huge pages | a sync's p50, ms: small pages | huge pages |
| --- | --- | --- | --- | --- |
| three writers of 256 KiB, as at `box` | 1,123, 1,090 | 1,349, 1,315 | 1.9, 2.4 | 1.6, 2.1 |
| three readers of 256 KiB | 1,409, 1,485 | 2,207, 2,188 | 1.8, 1.5 | 1.2, 1.2 |
| one writer of 256 KiB | 740, 652 | 593, 795 | 0.7, 0.7 | 0.6, 0.6 |
| four writers of 960 KiB, with no logs | 983, 1,264 | 1,775, 1,701 | | |
| four readers of 512 KiB, with no logs | 1,313, 1,393 | 2,231, 1,872 | | |

The sync's p99 did not change, so this will not mend the ack ratio. In turns on four cores, `bench node --only row --fraction 0.15 --share 1` built in 20.8, 20.8 and 20.0 s with this change alone, and in 19.9, 20.2 and 20.7 without.

## Runs at `box`

Release 0.9.0 and e2251616 took turns. That commit has all but the read-ahead, and also other work, such as a load generator with more threads. No run had a wrong answer or a failed call.

| code | move, s | ack ratio | page p99, worst 10 s |
| --- | --- | --- | --- |
| 0.9.0 | 85.9, 74.1, 82.8 | 1.87, 0.72, 3.00 | 41.5, 15.0, 10.0 |
| e2251616 | 94.4, 86.5, 85.5 | 3.08, 2.21, 3.07 | 53.8, 13.4, 14.0 |

**The move was slower in each pair.** I had expected the C program's gain to carry over, and was wrong. These runs cannot tell whether the huge pages or the other work cost the time. The host withheld 539 and 337 CPU-s in the first pair.

The fetch ended at about 17 s, the builds at 60 and the row digests at 84. In four of the six runs, the ack ratio came from one spell late in the builds, from 42 to 54 s. The median acknowledgement then took 12 to 19 ms in place of 6. Its cause is unknown.

## Where a full-scale move waits

These are the stages of a trial of 0.9.0, with 24 row machines of four cores on each side. The figures are seconds since the start.

| end of | west, 18 log nodes | east, 12 log nodes |
| --- | --- | --- |
| the fetch | 44 | 54 |
| merging the posts | 51 to 55 | 60 to 67 |
| the builds | 61 to 74 | 70 to 90 |
| the catch-up | 64 to 78 | 73 to 95 |
| the row nodes' digests | 84 | 104 |
| the list nodes' digests | 86 | 124 |
| the cutover | 89 | 124 |

- **One starved list machine cost the east 20 s.** Its host took 2.1 of its 4 cores, and two digests took 24 and 28 s where others took 3 to 6. Its digests rested half of their time. I left that rest, since the same machine was already making pages slow, and it has the only list copy of its shards.
- **The fixed waits are small.** The cutover followed the last digest by under 3 s.
- **The fetch is half of the move.** A western row node took in 170 to 200 MB/s and sent 130 to 170, with up to three of its cores busy. Only fewer bytes would shorten it much.
- Merging sorted runs took about a fifth of a row node's time in the first half of its builds. That led to the read-ahead, which should save about 3 CPU-s there.

## What failed, or was not built

- **I did not find why 0.9.0 is slower than 0.8.0 at `box`.** I read the changes to the fetch, builds, digests and trial, and had no stage times of either release at `box`.
  More builders, content on workers and deriving at relays all need a machine of their own, and by arithmetic the fetch fits in memory, so nothing is presorted.
  Three suspects remain: a row node's eight background threads in place of five, the log's new cache of posts on a heap of 1.3 GB, and the log's own merges after a faster load.
- **Replaying the views one after another,** fetch included, would also keep their changes off the disk. But relays need all nodes to fetch in step, and the nodes end their builds up to 20 s apart.
- **Packing spilled records** would only have cut those 25 GB by about a sixth.
- **One writer of 512 KiB** in huge pages moved 909 and 1,052 MB/s at a sync p99 of 4.4 and 4.1 ms, where three of 256 KiB had 8.5. That is a lead for the ack ratio. It was not tried at `box`, where [one transfer at a time once lost](move-pipeline.md#runs-at-box).
