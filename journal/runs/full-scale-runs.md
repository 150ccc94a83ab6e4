# Every run on separate machines

The machines are small virtual machines on shared hosts, in two sites 60 ms apart. A ping
inside a site takes 2 ms at the median and about 6 ms at p99, and a page needs two such round trips besides the
client's own. Some machines lost 25 to 43% of their time to their neighbours. After the first run I measured
that, replaced the worst ones, and put list nodes and gateways on the quietest. That choice flatters the figures.

## Rehearsal: 8 machines, 28 cores, b6ff164

Fraction 0.02, 12,000 events and 1,200 pages a second. 41.9M entries moved in 44 s. Page p99 was 37 ms before
the move and 268 ms at worst, and nothing was wrong. A packet cost about 45 µs in the process and as much again in
the virtual network, which led to [packet pacing](../packets.md).

I went from there straight to 254 cores, with no step at 32. That was a mistake: every fault below depends on
the data's size against a node's memory, and a middle step with small heaps would have shown most of them.

## Two trials at the full rates, on a small history

Fractions 0.05 and 0.02. Both collapsed in their first seconds. Cold code answered slowly, the generator opened
a connection for each waiting request, and accepting those took the gateways' cores. The checker counted 48 and 1
posts that were not visible within 3 s, which are wrong answers. After them the generator's connections were
bounded, reads ramp up in a warm-up, and [nodes rehearse](../rehearsal.md).

## Run 1: 6c67d0e, seed 11

In each data center 12 log, 3 control, 8 list, 9 row and 8 gateway machines; 48 shards; a cut every 50 ms.

- The load took 940 s, with a restart of every node halfway. Page p99 was 50 to 100 ms before the move.
- 2,421,339,643 entries were moved and verified in **608.7 s**. Fetching took about 320 s and building 110 s.
  Each row node scanned the log for itself: one log replica derived 429M events for a partition of 62M, and starved for 213 s.
  Hence the relays.
- After the cutover the row store [read from a cold disk](../row-cache.md): pages took 0.5 to 2.5 s, or got 503.
- I stopped it before the final check. No wrong answer had been seen.

## Run 2: 5eba3a2, seed 12

The same shape, with a cut every 100 ms.

- The load took 762 s. Before the move, the page p99 of 5 s was mostly 26 to 54 ms, and the ack p99 about 50 ms.
- During the fetch (195 s) and the build, pages stayed at 24 to 68 ms, and acks rose to 60 to 115 ms.
- Catching up wasted about 130 s on cold follower rows.
- During verification the list heaps were 85% full, and their collections gave 60 to 250 ms. Lowering the list
  workers' priority changed nothing.
- The row heaps [filled](../row-cache.md#what-the-second-full-scale-run-corrected): pages took 1 to 3 s, and some failed.
- 2,482,450,302 entries were moved and verified in **734.1 s**. I stopped it before the final check. No wrong answer had been seen.
- The throttle stayed at full pace while acks were 1.5 to 2 times their baseline, so it did little here.

## Run 3: c52f9a9, with row nodes at 86c0dff, seed 13

Nine list nodes and seven gateways, to give the list heaps room; 45 shards. The load took 667 s. One load machine's page p99 for 5 s was
95 ms at the median before the move and 96 ms in the backfill, with 166 ms at worst, and its ack p99 was 99 ms.

- The baseline was twice as slow as in run 2, at 95 ms. I did not find out why. One gateway fewer is one suspect,
  and another is that a gateway's machine, quiet when I chose it, was losing 41% of its time when I looked.
- The catch-up and the list heaps were cured. Every shard was verifying at 373 s, and no phase raised the median window.
- The first cutover came at 424 s. Within 5 s pages took over 4 s, and they never recovered. The generator's
  connections were all held by slow reads, so its writes waited too, although gateways acknowledged those they got
  in 17 ms at p99. `bench` gave up at 568 s, with no final check and no result file.
- Every row node logged 15 to 137 allocation stalls, with its heap at 95% before and 78 to 83% after a collection.
  Two minutes in, the stalls had stopped on the node that I watched, but the overload had not: one team's network
  threads were about 60% busy, the others' 30%, and each node read 15 to 38 MB a second from its disk on those threads.
- I think that the stalls start the overload and that hedging keeps it going. A call that is 100 ms late
  always gets a hedge, beyond the ration, and a row node does the work even if its caller has gone. Under CPU
  starvation on one machine, gateways sent up to 3.4 hedges for each page. I did not prove this here.
- **The guard was too slow.** The east moved all 45 shards within 30 s, since the brake wants 15 s of evidence with no
  verification running, and the waves hold for only 15 s. The west did stop itself, at 30 shards. I then told it to go
  on, to get a result, but `bench` had just given up.
- Afterwards, with no traffic, a rollback brought all 90 shards back to the list store. I did not time it.

## What changed before run 4

The machines. On this later day a round trip inside a site took 0.6 to 1.5 ms instead of 2, and none lost more than a few
percent to its neighbours. **So much of the gain over run 3 is not ours**, and I did not run the old code again to say how much.
The code had [rationed hedges](../read-path.md#hedges-that-kept-an-overload-going), [a directory](../post-directory.md) that the collector need
not trace, and cutovers that [keep within their evidence](../README.md#control). Runs 4 to 6 have run 3's shape and 10 load machines.

A rehearsal of cb5e370 came first, on 8 machines with 24 cores: 40.7M entries in 56 s under 3,200 pages a second, none
wrong. Its western two-core machines were overloaded throughout, with a worst page p99 of 1,036 ms. It only tested the scripts.

## Runs 4 to 6

Times are in ms unless marked. Every round kept 300,000 events and 20,000 pages a second, and ended with the final check. These rounds
had shortened phases and kept the list nodes, and runs 4, 5 and 6.2 were built with uncommitted changes or probes.

| run | commit, seed | entries | move | worst page p99: before, move, after | ack p99: before, move | refused writes, failed reads | wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 2f39c8b, 31 | 2.14B | 224 s | 623, **1,090**, 104 | 130, 206 | 0, 0 | 0 of 15.2M |
| 5 | 8132ae6, 32 | 2.27B | 425 s | 20, **516**, 473 | 28, 48 | 28, 0 | 0 of 25.4M |
| 6.1 | 1c9aa81, 33 | 2.12B | 164 s | 14, **49**, 1,622 | 24, 39 | 0, 130 | 0 of 12.7M |
| 6.2 | 1382c12 | 2.31B | 223 s | 15, **32**, 25 | 37, 33 | 0, 0 | 0 of 17.3M |
| 6.3, machines lost | 3c4cb02 | 2.61B | 254 s | 25, **1,229**, 181 | 25, 39 | 42, 0 | 0 of 15.6M |
| 6.4, unthrottled, then capped and partitioned | 3c4cb02 | 2.78B | 226 s | see below | 29, 40 | 0, 463 | see below |

The loads took 360, 325 and 351 s.

**Run 4** was the first to reach its end. Its tail was [stalled links](../stalled-links.md), and then [cold reads](../row-cache.md#third-try-old-bodies-apart-in-one-range).
After it I probed 36 four-core machines in each site, dropped the worst 6, and put gateways and list nodes on the quietest. That flatters the later runs.

**Run 5** tried [several settings at once](../packets.md#measured-again-on-quieter-machines), the worse ones in the west. All row nodes ran out
of heap in mid-move. I restarted them twice, and the move went on from their files. A restarted node replays its shards one after another, since each
was saved at another position, and that took about two minutes. [They now share it](../catching-up.md#after-a-restart).

**Run 6.1** showed that the throttle did nothing to spare the log: at a pace of 0.27 the fetch was as fast as ever, and acks took 40 ms. Relays
fetched chunks early, so a step saw quick fetches and rested little. After the move, one gateway's whole network stalled for 3 s, which gave
the 1,622 ms and the failed reads. A seventh of the east's requests went there regardless.

**Run 6.2** mended the throttle. Acks took 27 to 35 ms while the log was read. Its ratio of 0.88 is luck, since a stall raised the short baseline.
The two-core log machines were about 70% busy, and their hosts withheld time from them.

**Run 6.3** cut off and killed machines at peak, without a word to their peers.

| fault | effect |
| --- | --- |
| a log node that led a partition, 28 s into the move; back 20 s later | writes to it waited at most 0.64 s at p99, and 42 got 503 and were sent again. Page p99 of those seconds was 15 and 44 ms |
| an eastern row node, 63 s into the move, for good | none on pages. The move ended with two copies of its shards. The east's page p99 afterwards was 24 ms in the median second, and 313 in the first |
| a western row node while it served | page p99 was 52 ms in that second, then 19 to 34 with two seconds above 60 |
| a rollback of all shards, under the load | 0.42 s. One eastern second had a page p99 of 811 ms, with acks as slow, so I take it for a stalled link but cannot show it |

The round's worst window was none of these. A write stall of 2 s at 196 s held all of the generator's connections to a gateway, and pages waited behind it.

**Run 6.4** was the control run. Unthrottled, the east moved 2.78B entries in about 160 s, and its ack p99 was 35 to 48 ms while the log was read, against
27 to 35 throttled. That is twice the usual 22 ms and not the four times that were feared, since background threads still have a low priority. I restarted
the west's row nodes in mid-move, for [an experiment](../row-cache.md#cold-reads-stay-on-the-network-threads). Then came two tests, which overlapped by my mistake:

- **Capped memory failed.** One eastern team restarted with a heap of 6.4 GB and 1.4 GB of page cache, for 16 GB of data on each node. Follows no longer fitted the
  cache, fan-out read 20,000 to 42,000 blocks a second, and the nodes did not keep up with the cuts.
- **A partition of 60 s.** Both sides served throughout, with a page p99 of 16 to 36 ms. `bench` counted 6,875 probes as stale, about as many as it sent
  abroad in that time, since it does not know of partitions. No other rule was broken. The east caught up 9 s after the heal and **the west 13 s, against the
  promised 10**, with a page p99 of 55 to 175 ms in most of those seconds. The east, a team short, then fell into an overload for at least 10 s, with pages at 4 s,
  463 failed reads and 24,846 writes that had to be sent again.

## Run 7: 570e72a, seed 34

The first run of the whole workload as it is defined: full phases, `finish`, eviction and the final check, from a clean commit.
[The figures](figures-of-0.1.0.md#full-scale). Two-core log nodes had set the ack p99, so they got 3 cores, paid for with one log node, one
list node and one gateway fewer in each data center. Ack p99 fell to 20 ms before the move and 23 ms in it.

- The probe found no machine that stalled, so this was also the quietest cluster of all. I cannot split the gain over 6.2 between that and the shape.
- Only 7 of 908 seconds had a page p99 over 30 ms. **The run still misses the floor, at 31.5 ms.** That window straddles the end of `finish`:
  the west's second of the eviction had 34 ms, and the second after next had 65 ms, with the east at 45. I did not run it again to get a luckier number.
- 80 of the 96 shards had moved at 166 s. The last 16, which are one row node's worth, took 44 s more. Without that straggler the move would be under 200 s.
- Three row nodes had allocation stalls of up to 131 ms while they built their runs, on background threads and before they served. The heap has no slack there.
- Pages cost 11 ms at the median on the row store and 6.6 on the list store. 3.6 ms of that is the injected latency, if a page needs two round trips.

## Run 8: 766e8eb, seed 35

Run 7's shape and method, with [mock moves](../mock-moves.md), a cheaper backfill and [cuts fetched ahead](../catching-up.md). It was the last run that the budget allowed.
[The figures](figures-of-0.1.0.md#full-scale). Run 7's were 210 s, a worst page p99 of 16.1, 24.1 and 27.9 ms before, in and after the move, and an ack ratio of 1.12.

- The move took 163 s at 20.1 ms, and the whole run held the floor, at 28.3 ms. The baselines were alike, so the machines probably were too. It is still one run against one.
- Until the first cutover, the page p99 was within about 1 ms of the baseline's. The move's worst window is simply the row store serving.
- 80 shards had moved at 147 s, and one slow row node again held the last 16, this time for 16 s.
- **7,954 writes got 429**, which run 7 did not have. Those that were logged came in the warm-up's second second, 4 s after the load had ended and over two minutes before the move. The
  east's stores stood still for about 2 s. I think that the first live cut made the list nodes fold the load's last large cuts at once, [as a replay's once did](../sharing-cores.md#smaller-causes),
  but I did not show it, and it is not mended.
- The cutover's 105 ms is one page that was in flight near a cutover. In run 7 it was 38.

A second round followed on the row store, from a generator that was patched to skip the move and to check 10,000 feeds. Its faults are in [the figures](figures-of-0.1.0.md#faults-at-full-scale).

- `bench` counted 3,453 probes as stale and exited with 1, since it does not know of partitions. It printed only a few, all of posts saved during the partition. No other
  rule was broken, in 5.6M checks. 261,059 writes went unanswered for 2 s and were sent again: repeats addressed across the cut link, and those in the east's overload.
- Each side's visible cut held the backlog 9.1 and 9.3 s after the heal. The first 2.3 s went on reconnecting and the first pulls, and the stores' lag stayed under 50 ms. Probes, which
  also wait for a gateway, took up to 10.5 s. So the promise holds with no margin.
- **The catch-up overloaded the east for 10 s.** Control admits the backlog as fast as the stores apply it, and they do that on the cores that serve pages. The east had the slower row machines.
  In run 6.4 the stores lagged instead, which slowed the catch-up and spared the pages. So fetching ahead may have traded one fault for another.

## Capped memory at `box` size: 766e8eb, seed 36

I wanted the largest scale at which the capped row store holds its floor, and **found none**. On 16 machines with 36 cores, each row node had a heap of 655 MiB and a
cgroup of 1,100 MiB from its start. That turned out to be 64% of its data, not half.

It moved 102M entries in 45 s and kept up with the events, with none wrong in 2.3M checks and no failed read. But each side's one gateway had 2 cores, probably too few, and the worst
page p99 was already 110 ms before the move. It was 100 ms in the move, and 1,090 ms after it, where most seconds had 30 to 100. The median page took 16 ms, against 7 on the list store.
A second try, with three gateways and a true half, never began: one of the added machines did not start, and the budget ran out.

## What to try next

| miss | cause, as far as it is known | design |
| --- | --- | --- |
| page p99 of 20 ms on the row store, against 15 | two round trips of 2 ms, and a gather that waits for the slowest of three nodes' cold reads | keep hot posts' counters beside the feeds, so that most pages need one round trip |
| the seconds after the eviction | cold reads of feeds and old bodies all at once | a cache of single cells, filled before the cutover |
| capped memory | fan-out reads a follower row for each post, and these rows are half of the cache | [follows without times and ids](../row-cache.md#third-try-old-bodies-apart-in-one-range) in the cache, and batched reads of a cut's cold rows |
| 128 cores | memory, not CPU: the processes use 56 of 256 cores in the move | two row copies until `finish`, and the third on the freed list machines |
| pages of seconds while catching up | the stores apply five times the usual rate, at the priority of reads | apply a backlog at a lower priority, in larger cuts, which cost 0.7 µs an event instead of 1.2 |
| 429 just after a load | probably one large fold on the list nodes | fold while no cuts come |
