# Every run on separate machines

The machines are small virtual machines on shared hosts, in two sites 60 ms apart. A ping
inside a site takes 2 ms at the median and about 6 ms at p99, and a page needs two such round trips besides the
client's own. Some machines lost 25 to 43% of their time to their neighbours. After the first run I measured
that, replaced the worst ones, and put list nodes and gateways on the quietest. That choice flatters the figures.

## Rehearsal: 8 machines, 28 cores, b6ff164

Fraction 0.02, 12,000 events and 1,200 pages a second. 41.9M entries moved in 44 s. Page p99 was 37 ms before
the move and 268 ms at worst, and nothing was wrong. A packet cost about 45 µs in the process and as much again in
the virtual network, which led to [packet pacing](packets.md).

I went from there straight to 254 cores, with no step at 32. That was a mistake: every fault below depends on
the data's size against a node's memory, and a middle step with small heaps would have shown most of them.

## Two trials at the full rates, on a small history

Fractions 0.05 and 0.02. Both collapsed in their first seconds. Cold code answered slowly, the generator opened
a connection for each waiting request, and accepting those took the gateways' cores. The checker counted 48 and 1
posts that were not visible within 3 s, which are wrong answers. After them the generator's connections were
bounded, reads ramp up in a warm-up, and [nodes rehearse](rehearsal.md).

## Run 1: 6c67d0e, seed 11

In each data center 12 log, 3 control, 8 list, 9 row and 8 gateway machines; 48 shards; a cut every 50 ms.

- The load took 940 s, with a restart of every node halfway. Page p99 was 50 to 100 ms before the move.
- 2,421,339,643 entries were moved and verified in **608.7 s**. Fetching took about 320 s and building 110 s.
  Each row node scanned the log for itself: one log replica derived 429M events for a partition of 62M, and starved for 213 s.
  Hence the relays.
- After the cutover the row store [read from a cold disk](row-cache.md): pages took 0.5 to 2.5 s, or got 503.
- I stopped it before the final check. No wrong answer had been seen.

## Run 2: 5eba3a2, seed 12

The same shape, with a cut every 100 ms.

- The load took 762 s. Before the move, the page p99 of 5 s was mostly 26 to 54 ms, and the ack p99 about 50 ms.
- During the fetch (195 s) and the build, pages stayed at 24 to 68 ms, and acks rose to 60 to 115 ms.
- Catching up wasted about 130 s on cold follower rows.
- During verification the list heaps were 85% full, and their collections gave 60 to 250 ms. Lowering the list
  workers' priority changed nothing.
- The row heaps [filled](row-cache.md#what-the-second-full-scale-run-corrected): pages took 1 to 3 s, and some failed.
- 2,482,450,302 entries were moved and verified in **734.1 s**. I stopped it before the final check. No wrong answer had been seen.
- The throttle stayed at full pace while acks were 1.5 to 2 times their baseline, so it did little here.

## Run 3: c52f9a9, with row nodes at 86c0dff, seed 13

Nine list nodes and seven gateways, to give the list heaps room; 45 shards. [The figures](../docs/performance.md#full-scale).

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

## What to try next

1. Ration every hedge unless the replica is silent, and let a row node drop calls whose deadline has passed.
2. Move the segment cache off the heap, so that the collector has only short-lived objects.
3. Read cold blocks on other threads than the network's.
4. Before a cutover, mirror a growing share of real reads to the row store, and cut over only if it keeps up. The
   rehearsal's 6,600 pages warm the code, but prove nothing about 10,000 a second.
5. For the baseline: fewer packets for each page, by keeping recent writers at control rather than asking the log.

The unthrottled control, faults in mid-move, a partition and a capped row store were not run at this scale, and
neither were 1,000 machines.
