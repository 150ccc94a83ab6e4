# The tail of a page on separate machines

Current.

Bare messages in the pattern of a page (`machines/bare.c`) give the limit. In 0.3.0 the row store's p99 was 30 to 40 ms where they took 11, and the cause was not known.
These runs had full rates on 290 cores. Their hosts were busy: bare messages took 21 to 28 ms.

## Where the time went

With content on three row nodes of five, and half of the data:

| measured on | median | p99; at the gateway, the mean of the slowest 3% |
| --- | --- | --- |
| the row node, a read from memory | under 0.5 ms | 2 to 4 ms |
| the row node, the 3% of reads that needed the disk | under 1 ms | 4 to 8 ms, and 128 on one node |
| a bare connect from a gateway to it | 1.5 to 1.9 ms | 3 to 5 ms |
| the gateway, until the feed's row | 6.9 ms | 15 ms |
| the gateway, the gather | 11.8 ms | 66 ms |

So cold reads and merges were not the tail. The nodes with content were 1.9 to 2.5 of 3 cores busy, and the others 1.0. Their threads waited for a core as long as they ran.

**Reads got ahead of the copies.** Control showed a cut 125 ms after its commit if any one copy had it. A busy node needs 35 ms of CPU for a cut, waits as long for a core, and first has to fetch it.
A read at a cut that its node lacks waits there, and only one call in ten may be hedged. I did not time those waits in that run. But lowering the priority of the threads that apply cuts, which
should have helped reads, took the median gather from 12 to 54 ms.

## What changed

| change | gain by itself |
| --- | --- |
| content on all five nodes of a team | every node is 1.6 to 2.0 cores busy. A gather makes five calls in place of three. Not measured alone |
| a copy may trail by 400 ms where cuts are 100 ms apart | with five nodes, 100 and 400 ms gave the same p99 within the noise, in two trials on each side. At 400, no read waited for its cut in a sample of 5 s. It is kept for busier nodes |
| a gateway keeps to one team for 8 ms, not 1 | p50 from 35.7 to 31.9 ms and p99 from 65 to 58 on one side; on the other from 37 to 34.7, and no change at p99. One second was no better |
| 16 network threads on a store; the least busy gateway | from 30 to 39 ms to between 21 and 28, and to between 18 and 21, in earlier trials on the list store. Not measured again |
| eight bytes at a time in JSON; no leak detector; reads cross to their loop at once | 7 to 11 µs a page; 1.4% of a gateway; 0.25 ms at the median. All on one machine, in earlier trials |

## What did nothing

Each ran for 12 s on a loaded cluster, between slots with the defaults. The noise between equal slots was about 4 ms at the median and 10 at p99, so smaller gains would not show.

- Time slices of 0.1 ms for the event loops, so that they preempt other threads.
- Store reads that leave at once, without packet pacing.
- Pacing at 40 µs or 250 µs a packet, in place of 120.
- Fetches of the visible cut 4 ms apart, in place of 2.
- Twice as many threads to apply a cut, or a higher priority for them.
- One hedge in a hundred calls, in place of one in ten.

## What is left

A page crosses the network three times, and each crossing passes two single-threaded tunnel stages on both machines. On a gateway they are 60% busy. A page also waits for the slowest
of five content nodes, and with one list copy those have no stand-in, so a host that withholds one of them sets the p99. Ten list nodes therefore keep a second copy of the content.
[The full runs](runs/runs-of-0.4.0.md) had one and two. The row store's tail is not cured: its p99 was 122 ms there, and bare messages took 31 to 37. The next design to try is fewer content nodes to a page.

A small history is no rehearsal for latency. With a fifth of the data at full rates, feeds are five times as dense, and a quarter of all pages read their row twice for their `top`.
