# What holds the fetch on separate machines

## The questions

In [the full run of 0.11.0](where-the-time-goes-in-0.11.0.md) the fetch took 71 s at best, and both the log's and the row machines had a third of their cores idle. By arithmetic the log's fixed rate allows about 50 s.
One machine cannot show why, since its nodes share their cores and have no network between them.

- What does a chunk wait for: the log's rate, a relay, or a save?
- What does a higher rate cost acknowledgements?
- Where do a row machine's CPU-seconds go, with the tunnels' part?

A second start asks about the new relays, in a cluster with the full scale's eleven log machines a side.

- How long are the fetch and the builds with 12 and with 24 row machines?
- Does a starved row machine still hold the others?
- What do acknowledgements pay for the log's higher rate?
