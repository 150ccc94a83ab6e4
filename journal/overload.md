# Budgets for connections, reads and answers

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
