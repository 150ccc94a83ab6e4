# Budgets for connections, reads and answers

Current.

## The problem

On a local cluster with 4.5 GB of heap, release 0.1.0 failed under four ordinary loads:

| load | result |
| --- | --- |
| 200 connections that send 10,000 short header lines and stall | the gateway died |
| 16,500 silent connections | 43% of another user's calls failed |
| 100 readers of a page of 200 texts of 32 KiB | the list node died |
| reads on 15,000 connections | no page was served after the fourth second |

Each limit counted things, not bytes, or was so high that admitted work timed out before it was done.

## Large answers

A gateway cannot know a page's size before it asks. Reserving the worst case, 14 MB, would let one default gateway serve one large
page at a time. So the first gather has a small allowance, and a store sends as many posts as fit. How many did fit gives an
estimate, the gateway reserves all of that or refuses, and then fetches slices. A page of control characters is six times its
posts' size in JSON, so large pages are written a chunk at a time. A measuring pass keeps their `Content-Length`.

The first version refused too dearly. Each refusal had fetched 300 KB, so 100 readers got two pages in 8 s and another user's median was
125 ms. A gateway now remembers for a second that a feed is large, and paces refusals: 94 pages, and 11 ms.

## Connections

Refusing new connections at a limit is what shut users out. Past the budget the gateway closes those with the highest
memory times waiting, and a connection without a token counts a thousand times. That first closed newcomers before their first
request had come, so the factor starts after 250 ms. When 15,000 busy connections did not fit, closing them made 7,000 new ones a second
and 65 pages. Accepting now pauses when busy ones are closed.

## Refusing at once is not free

The first design refused every excess read within a second. A refusal cost about a sixth of a page, mostly in the socket, so ten
times the capacity cannot be refused at all: the refusals alone would need more than the whole loop.

| 6,000 connections | share of the best rate | a refusal's median |
| --- | --- | --- |
| refusals within a second (62a8dd5), 14 s | 61% | 1.0 s |
| refusals to eager clients paced, 60 s | 77% | 4.8 s |

With 15,000 connections the second served 74%. The best rate was 2,100 to 2,600 pages a second, with the cluster pinned to six cores
of a machine whose load average was near 100, so the figures are rough. Another user on new connections got 466 of 467 pages, at a median of
under 200 ms, and all writes. The rate was back within two seconds of the load's end.

We chose pacing. Only a client that ignores `Retry-After` or leaves no pause waits for its refusal. What is still lost goes to the
remaining refusals and to the first seconds, in which thousands of connections open. We did not profile further.

## Clients that give up (0.12.0)

A stress test saw 85 to 94% of reads fail at ten times the load, so I measured again. A gateway had one core, the other nodes two, and an open-loop generator the last. Pages had 25 KB.
The host took up to 40% of the cores, so the best rate moved between 1,400 and 2,400 pages a second from minute to minute, and the shares are rough. Each cell is one run of 10 to 12 s.

| offered | release | pages a second | p99 of those, worst second | afterwards |
| --- | --- | --- | --- | --- |
| 30,000 a second on 3,000 connections | 0.11.0 | 2,255 | 9.7 s, and rising | a write on a new connection took 10 s |
| | this one | 1,596, between best rates of 1,397 and 1,555 | 1.3 s, and 0.6 once connected | writes took 1 s at most |
| 15,000 a second on 12,000 connections | 0.11.0 | 1,592 | 10.7 s | still 7 s late after 4 s |
| | this one | 1,282, and 1,560 once connected | 2.2 s, and 0.6 once connected | well after 1 s |
| the same or more, and clients hang up after 1 s | 0.11.0 | 981, and about 570 after the first 3 s | 3.3 s | well after 1 s |
| | a first version, which paused accepting | **130, and none after the first 2 s** | | well after 3 s |
| | this one | 1,239, between best rates of 1,195 and 1,399 | 1.9 s | well after 1 s. 61 of 165 writes on new connections were reset |
| clients hang up after 2 s | this one | **700,** between best rates of 1,399 and 1,627 | 2.8 s | |
| 3,000 connections, and ten times the writes | 0.11.0 | 1,612, after a best rate of 832 | 7.8 s | the slowest write took 6.1 s |
| | this one | 911, after a best rate of 1,225 | 1.8 s | the slowest write took 0.6 s |

So 0.11.0 kept its rate while clients waited, but only because it hardly accepted them. Netty takes 16 connections in each round of a loop, and a full loop makes three rounds a second. It now takes 256, and pays for that in a flood's first seconds.

Clients that hang up are the hard case. A new connection costs about a third of a page, and holding its refusal only makes the client open another. My first version paused accepting for each hang-up.
That served nothing: the system's queue of 4,096 connections is first in, first out, so every one that came out had been given up. `Acceptor` now leaves that queue alone while reads wait, empties it at once, and keeps the newest 256.
A shorter queue would do the same without code, but it would drop the connections of an ordinary burst, and Java cannot change its length later.

Three smaller changes were not measured alone. A read whose client has hung up is not served in an overload. Held refusals all leave once the overload ends. And a gateway that is short of processor time also holds the refusals of clients that do pause, since ten times its capacity in those would take all of it.

### With `bench`, it still misses

One run of `bench --faults overload` had both sides and the load on eight shared cores, with 5,400 events a second, each in its own request. It served **42%** of its best 772 pages a second, with a p99 of 1.8 s. No read failed after the flood's end, and no answer was wrong.
Writes suffered most: 5,037 tries failed, and one write took 21 s. They began to fail while the best rate was being found, before any read was shed. So a full gateway's long rounds starve writers that have few connections, and their repeats then take time from the reads. That is a guess, and it was not traced. Release 0.11.0 was not run this way.

### What a 503 says

Reads that wait for a dead shard fill the slots just as an overload does, so the others were told `too many reads are in flight`. A refusal now gives the reason why the gateway is not ready, or else what last kept a read in its slot. Control's word on a shard with no live copy, such as a full disk, is added to every read's 503.
