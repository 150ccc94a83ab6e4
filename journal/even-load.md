# An even load on a shared machine

Current. It changes the pauses, the two parts of the cores and the rates of [idle-move](idle-move.md). [Every run](runs/box-runs-of-0.12.0.md) has a page of its own.

The move now takes 49 to 58 s, and 69 to 79 until the third copy. The ack ratio was 1.07, 1.14 and 1.38, so the worst run still misses its floor. That page also has a later series.

## The problem

At `box`, release 0.11.0's builds used 3.4 of their 10 cores, and nobody knew why. The move took 59 s and the third copy 35 more, and the ack ratio was 1.22 to 1.43.

## What held the builds

It was the pause after a stalled write. I counted where the builders' transfers spent their time, in one move with 0.11.0's settings.

| in the builds, on average | threads |
| --- | --- |
| computing | 3.0 |
| waiting for a core | 4.2 |
| in a transfer | 0.6 |
| waiting for the disk's clock | 0.8 |
| **in a pause** | **6.8** |

A sound disk here stalls about twice a second. Each stall paused all writes for 50 times as long, so the pauses used their whole budget, which was 47% of the time. With no pauses the builds took 27 s in place of 41.
But then a slow spell of the disk went unanswered, and six seconds at 18 to 59 ms made the ratio 2.2.

| rule | share of the builds in pauses | verdict |
| --- | --- | --- |
| pause after every stall | 47% | half of the disk's speed, for nothing |
| stalls add up, and other writes take an eighth of their time off | 15 to 20% | When few writes are made, nothing is taken off, and every stall pauses again |
| the same, and buffered writes never count as stalls | 26 to 33% | I had blamed those, since they take twice as long. It did not help by itself |
| the same, an eighth of the **clock's** time comes off, and a stall takes at least 3 ms | 3 to 8% | Chosen |

A stall is now judged against the median write. The mean rises in a slow spell, which then hid its own stalls.

## What slows acknowledgements

Artificial loads took turns every second beside the baseline, for eight seconds each.

| load | busy cores of 32 | a second's ack p99, ms |
| --- | --- | --- |
| none | 13.2 | 9.3 |
| 6 idle threads that compute, on 10 cores or on all | 18.5, 18.7 | 10.0, 10.1 |
| the same with no cache misses | 18.3 | 10.0 |
| **12 idle threads** | **22.5** | **12.0** |
| writing 300 MB/s, in slices of 64, 256 and 1,024 KiB | 13 | 9.7, 9.3, 9.4 |
| reading 900 MB/s, in slices of 256 and 1,024 KiB | 13 | 9.8, 10.0 |
| 6 idle threads, and writing 300 MB/s | 18.4 | 10.0 |

**The number of busy cores matters most, even if their threads have the lowest priority.** The request threads waited no longer for a core, but needed 15% more CPU. I suppose that two virtual cores share one real one, which the guest cannot see.
Real moves agree: about 10.3 ms at 18 busy cores, 11.5 at 21 and 13 at 24.

That gives the limit. A ratio of 1.25 allows about 7.5 more cores, and a move takes about 400 CPU-s. So **it needs about 50 s at an even load, and the goal of 40 s needs a fifth to a quarter less work.** No overlap of stages can give that.

## The changes

| change | why | its own effect |
| --- | --- | --- |
| The idle threads, the row nodes' other threads, all compilers but the gateways' and the list nodes' background threads share one part, 35% of the cores | They had two parts and no bound, so compilers and list digests came on top of the builds, for 23 to 26 busy cores. Now they displace the builds | With 10 cores, the digests' ack p99 was 10.2 ms in place of 11.4 to 13.0, and the third copy's 10.7 in place of 11.0 to 13.1. That is one run |
| A list node there digests one shard at a time | Four of them began two each at the same moment | not measured by itself |
| The log's pace is 0.18 there, and was 0.28 | The fetch was the worst stage | At 0.28, 0.2 and 0.14 it took 7 to 10, 9 to 12 and 14 s, at 12.4 to 13.8, 10.7 to 12.1 and 10.0 ms |
| The third copy comes at 70% of the full rate, and did at 40% | It crosses no network, and the clock spaces its writes | 36 s became 20 to 27. At 150 and 200% it was no quicker, since one file is written at a time |
| Its node stays on idle threads until its last shard is verified | See [third-copy](third-copy.md#a-node-whose-copies-trail) | not measured by itself |
| 2.5 reads are under way, and 2 writes | Reads fill no write cache | The digests took 11 to 12 s at 2 and at 3, and 8 to 9 at 4 or in larger slices |

## Options that lost

| option | result |
| --- | --- |
| **Three builds at once,** with no pauses | 61 s for the move and for all copies, but a ratio of 3.3. The disk's slow spell began after 8 GB, and lasted to the end of the builds. Two builds took 43 and 48 s, and 68 to 69 until the third copy, under like settings |
| Eight builders a node in place of four | Builds of 24 s for 27, at 12.5 ms for 11.9 |
| 16 to 24 cores for the idle threads | They then use 5.4 to 7.9 cores, which acknowledgements cannot afford |
| Four writes under way, or the transfers' threads on all cores | No difference that I could tell from the noise |
| The row nodes' compilers in the idle class | The first second was 11 ms for 13, in a run with a slower log too. Such a thread could never get its priority back |
| A shard's digest beside other shards' builds | The load is already at its limit in both stages |

## Wrong guesses

- The last entry suspected that the kernel stacks idle threads on one core. They do wait for cores, but requests take two fifths of every core, and more cores gave more work.
- I expected the size of a transfer to matter to the log's syncs. Outside a slow spell it hardly does.

## What is left

- **The slow spell.** It came in about half of the runs, after 8 to 13 GB. The pauses shorten it, but its first stalls reach the log. Only smaller files can avoid it.
- **The third copy** slows acknowledgements more than the move does, but [a lower rate hardly helps](runs/box-runs-of-0.12.0.md#the-third-copys-rate).
- **Compiling takes about 100 CPU-s,** a quarter of the move, and all row nodes compile the same code.
