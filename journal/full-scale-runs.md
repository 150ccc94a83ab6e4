# Every run on separate machines

The machines are small virtual machines on shared hosts, in two sites 60 ms apart. A ping
inside a site takes 2 ms at the median and about 6 ms at p99, and a page needs two such round trips after the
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
