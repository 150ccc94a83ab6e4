# Several loops for HTTP, and one for each kind of call

Current. A gateway with two cores now serves HTTP on both.

A four-core gateway served on one loop, since [only calls from one loop share packets](packets.md). With one event in each
request, that loop was full while three cores idled: page p99 was 161 ms at `box` size. A loop for every two cores gave 12.5 ms
there, but would double the packets on separate machines.

A profile of pages on the one loop gave 35% to writing JSON and about 30% to HTTP. Neither needs the loop that makes the calls.

| option | crossings for a page | verdict |
| --- | --- | --- |
| whole gateways on more loops | 0 | each has its own packets and cut fetches |
| the same, with every call passed to one loop | about 7 | not built: cut fetches are still not shared |
| only sockets and HTTP on more loops | 2 | not built: the JSON stays on one loop |
| **HTTP, parsing and JSON on a loop for every two cores, and a read's calls on one** | 2 | chosen |

A write already crossed to the shared loop and back, and woke a thread each way. `RollbackCheck` wakes a loop only after a lull. The loop
then comes back by a timer of 250 µs, which Netty rounds up to 1 ms if nothing else wakes it. Pages return at once, without it.

A page keeps an admission slot until its JSON is written. Else an HTTP loop that fell behind would collect a page for each connection.

## Measured

One gateway of four cores over loopback, with an open-loop client and one event in each write. The machine was shared, at a load of 22 to 34, and each
figure is one window of 4 s. So trust the counts more than the times.

| | before | after |
| --- | --- | --- |
| 6,000 writes a second: system calls, context switches and CPU for each | 8.7, 1.6, 101 µs | 5.3, 1.0, 136 µs |
| 2,000 pages a second: the same | 10.2, 1.2, 344 µs | 13.4, 2.6, 398 µs |
| packets sent for a page | 4.8 | 3.8 |
| both at once: CPU for a request | 148 µs | 146 µs |
| both: the busiest loop | 100% | 40% |
| both: page p50 and p99 | 20.8, 93 ms | 6.8, 24 ms |
| both: ack p50 and p99 | 7.6, 76 ms | 5.5, 18 ms |

"After" also has shared cut fetches and one append in flight. Receipts did not yet return in batches. I expected writes to get cheaper,
and they did not: the compiler was still at work in that window, and more loops sleep and wake more often. The gain is that no loop is full.

A page's `top` was under 3% of the profile, in feeds with no recent entries. None of this has run on separate machines.
