# Starved stores were buried by a backlog

## Found by

[CI on a busy host](../runs/ci-of-0.12.0.md). `end_of_a_control_outage_stalls_the_other_side` failed twice of twice while the host took 20 to 40% of the cores, and passed on a quiet one.

## How it showed

The west's control came back with a backlog of 165,000 posts. In the worse run, 74 of the east's next 100 reads got 503, though the east had no fault. No answer was wrong.

## Cause

I took half of each of the script's four cores with a real-time loop, in slices of 2 to 30 ms, and logged each cut and each step of a store. That showed the first three causes. The fourth I found by reading, and `StarvedBacklogTest` confirms it.

1. **The [slow start](../backlogs.md) never began.** It began when the other side had been silent, and here the west's third control node answers all along, with no cuts.
2. **A new leader had no slow start either,** and starved control nodes change their leader. One admitted 7,697 posts at once and the next 12,831. Until the stores had reported to it, it took all that it admitted for applied.
3. **The smallest step was too large.** The outage's cut crossed in parts of 2,500 posts, and each took the starved stores 0.5 to 2.1 s. The slow start trusts one cut, because the other side's stores have applied it in good time. No store has applied a part.
4. **Slow stores counted as stores that stand still.** A backlog does not wait for a shard that has applied nothing for 3 s, so that one stuck shard cannot stop the others. But after one long step that was true of every shard.
   The lag then read as zero, the windows opened, and the rest of the backlog entered within seconds. This fits the runs in which three reads of four failed.

## Fix

- Every catch-up begins with the slow start, also under a new leader. That leader counts its cuts as unapplied until the stores report, for a second at most.
- A part has the posts of a twentieth of a second at the sized peak, which is 250 on the smallest cluster, and there are up to 256 parts. Flow control joins as many as the stores can take. The first cut after a restart of control takes only one such part beyond what it must.
- A backlog leaves a shard behind only when another has moved on for 3 s without it. If no shard moves, it waits for up to 30 s. It does not wait for ever, since a side that trails slows the other side's writes.
- The slow start now goes by the shards that the backlog waits for, so its own rule for a standstill is gone.

No format or message has changed. The parts are made by the side that had the outage, so they are smaller once that side's control runs this release.

## Runs

Each line is one run with half of the cores taken, on a machine that was otherwise full. The starved west does not always save all 165,000 posts.

| build | script | the backlog | failed reads of 100 | the slowest, s |
| --- | --- | --- | --- | --- |
| 0.11.0 | paused control | 103,875 | 78 | 2.5 |
| 0.12.0 before | paused control | 88,275 | 6 | 3.3 |
| 0.12.0 before | restarted control | 74,700 | 0 | 0.1 |
| a first form of the fix | paused control | 165,000 | 0 | 0.5 |
| a first form of the fix | restarted control | 142,425 | 0 | 0.1 |
| **the fix** | paused control | 92,550 | 0 | 0.3 |
| **the fix** | restarted control | 92,475 | 0 | 0.1 |

The changes were not run one by one on real processes. In `StarvedBacklogTest`, with all but the wait for a standstill, 124,500 events enter in a stall of 10 s. With it, 2,000 at most do.

### A backlog of long posts

`FullListStoreIT` then failed once, while four clusters shared twelve cores of a full machine. In its catch-up, the west showed nothing new for about 10 s, and then 2,424 more posts of 30 KB. Its one list node had either stalled or been given one large step. The nodes' logs were not kept, so **that is not explained.**
To see whether the fix was to blame, I ran a backlog of that shape on both builds, once each.

| cores taken, and the fault | build | the backlog | the catch-up, s | the largest step | failed reads |
| --- | --- | --- | --- | --- | --- |
| 30%, none | before | 8,000 | 14 | 759 | 0 |
| | the fix | 9,100 | 16 | 835 | 0 |
| 40%, and the east's list node and the west's leader of control are paused for 5 s | before | 1,900 | 14 | 864 | 9 |
| | the fix | 2,000 | 15 | 654 | 1 |

All of those failed reads were in the east, whose paused list node had the only copy.

## Wrong guesses

I suspected full collections of the row nodes' heaps, but the longest pause in a logged run was 0.3 s, at a start.
I also let the slow start hold the backlog while one shard stood still and the others were idle. `CutPlannerTest` refused that: under a new leader, the other side's events would have come too late.

## What is left

- **The script still fails at times,** once with 69 failed reads of 100, so the fix is incomplete. [The runs of CI](../runs/ci-of-0.12.0.md#the-control-outage-is-still-open) have what is known.
- A part is at least a 256th of its cut. After an hour's outage at this rate that is 42,000 posts, as after so long a partition.
- The first cut after a restart of control still holds two seconds of writes, whole.
- A store that stalls for over 3 s fails reads for that long, whatever it was given. It no longer gets a flood afterwards.

## Test

`StarvedBacklogTest`, and `ControlStateTest.theOtherSideGetsALargeCutInPartsUnlessItIsARefillsFirst`.
