# Planning a move, and its time left

Current.

The live page of 0.3.0 drew a line through the last 20 s of the replay's progress. It left out verification, which was a quarter of a move and more, and before a start there was no figure at all.

## The model

`Forecast` takes each stage as long as its slowest node, from the list copies' bytes, the log's events and the nodes' cores. A machine that answers requests
has a third of its cores for the move, which the nodes of one role on it share.

| rate | value | from a run on separate machines at a quarter of the data |
| --- | --- | --- |
| fetch, for a row node | 220 MB/s of list bytes | the limit of its link |
| the log's scan | 1.1M events a core-second | 200M events in 27 s, on a third of 33 cores, in new processes |
| build | 80 MB a core-second | 3.3 GB in 14 to 19 s on 3 cores |
| catch-up | a fifth of the fetch and the build | 6 s on most nodes, and over 17 on those that the compiler held up |
| list digest | 85 MB/s | 580 MiB in 8 s |
| row digest | 230 MB a core-second | 530 MiB in 2 to 4 s |

## The time left

It is the model's work that is left, at the speed of about the last half of the move. The model's own speed counts until a twentieth of the move has been seen.

| tried | result |
| --- | --- |
| One speed for all that is left | A slow fetch doubled the estimate of the build, which runs on other nodes. Later stages now get the square root of the slowness |
| The trial as part of the work | On a crowded machine the figure rose to 40 s in a move's last seconds. The trial now counts down by itself |

`ForecastTest` holds the figure within a factor of two from the first fifth on, under paces that swing by up to ten times or change for good by two fifths. No estimate can foresee a
larger lasting change. The operator's limit is known, so it takes effect at once.
