# Planning a move, and its time left

Current.

The live page of 0.3.0 drew a line through the last 20 s of the replay's progress. It left out verification, which was a quarter of a move and more, and before a start there was no figure at all.

## The model

`Forecast` takes each stage as long as its slowest node, from the list copies' bytes, the log's events and the nodes' cores. A machine that answers requests
has a third of its cores for the move, which the nodes of one role on it share.

| rate | value | from a run at full scale on separate machines, with 16.4 GB of list bytes for each row node |
| --- | --- | --- |
| fetch, for a row node | 220 MB/s of list bytes | it was not the limit |
| the log's scan | 0.85M events a core-second | 790M events in 87 s, on a third of 33 cores |
| build | 55 MB a core-second | 54 to 113 s on 3 cores. The slowest node counts |
| catch-up | 15% of the fetch and the build | 13 s on a typical node, which this overstates |
| list digest | 100 MB/s | 2,415 MiB in 24 s on a busy node |
| row digest | 230 MB a core-second | 22 s on a slow node |

By arithmetic these give about 245 s for that run, whose sides took 243 and 312 s. They were fitted to it, so that is no test. The earlier rates, from a run at a quarter of the data, give 218 s.
On one machine that other work kept at a load of 100, those gave 15 s for a move of 43 s: the model assumes that the machines are the cluster's own.

Those were the rates until 0.8.0. [Its full run](runs/full-run-of-0.8.0.md) gave today's: 85 MB a core-second for the build, 8% for the catch-up, 400 MB/s for a list digest and 350 MB a core-second for a row digest.
[A later move of 139 s](runs/relays-derive-beside-0.8.0.md), to which they were not fitted, showed these times left:

| true, s | 134 | 120 | 106 | 92 | 78 | 64 | 50 | 36 | 22 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| shown, s | 166 | 138 | 113 | 95 | 84 | 69 | 34 | 29 | 35 | 15 |

A node's progress counts bytes, so the figure is too low while one content shard is built alone.

Release 0.12.0 has new rates, since those took builds and digests for about twice as quick as they are. At `box` the status showed 28 s left when 48 were, and 7 s when 12 were.

| rate | value | from |
| --- | --- | --- |
| the log's scan, with a machine of its own | 1.5M events a core-second | 790M events in 35 to 50 s, on a third of 36 cores |
| the same on a shared machine | 0.75M | 37M events in 11 s at `box` |
| build | 50 MB a core-second | 42 s for 9.8 GB of list bytes on four cores, and 27 to 35 s at `box` |
| row digest, with the cache's filling and cold code | 150 MB a core-second | 13 to 16 s on those four cores, and 12 s at `box` |

[The runs at `box`](runs/box-runs-of-0.12.0.md) have what the status showed afterwards.

## The time left

It is the model's work that is left, at the speed of about the last half of the move. The model's own speed counts until a twentieth of the move has been seen.

| tried | result |
| --- | --- |
| One speed for all that is left | A slow fetch doubled the estimate of the build, which runs on other nodes. Later stages now get the square root of the slowness |
| The copies' mean progress | It read 0.99 at 218 s of a move of 312 s, which waited for its slowest node. Each stage now goes by that node |
| The trial as part of the work | On a crowded machine the figure rose to 40 s in a move's last seconds. The trial now counts down by itself |

`ForecastTest` holds the figure within a factor of two from the first fifth on, under paces that swing by up to ten times or change for good by two fifths. No estimate can foresee a
larger lasting change. The operator's limit is known, so it takes effect at once.

## Progress

The percentage was the replays' mean. In a move of 203 s on busy hosts it had passed 94% after 97 s, since it knew neither the slowest copy nor the digests.

| option | verdict |
| --- | --- |
| The model's work that is done | It is wrong by as much as the model's stages are. It is used only to begin, as under a new leader or after a pause |
| The time so far, over that and the time left | It falls whenever the time left grows |
| Each period closes its share of the gap to 1, by the time left | Chosen. It never falls, and is linear while the time left is true |

Since [two copies are enough](third-copy.md), the model and each shard's own `progress` go by its two foremost copies. `bench` reports what was shown beside the truth, in `stages`. This is a local move of 45 s at 0.005 of the full size, on eight cores of a busy machine:

| true progress | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 | 0.8 | 0.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| shown | 0.12 | 0.24 | 0.38 | 0.47 | 0.54 | 0.62 | 0.71 | 0.85 | 0.95 |
| true time left, s | 40 | 36 | 31 | 27 | 22 | 18 | 13 | 9 | 4 |
| shown, s | 32 | 25 | 23 | 29 | 31 | 21 | 11 | 4 | 4 |
