# Faults that were seen once

A record of release 0.9.3.

These were looked at again before 0.9.3, at a6d0cb62, on four cores.

- **K61 did not show in one run.** A local cluster's list nodes had 426 MiB, and 1,500 authors had 300 posts each. 64 writers sent batches of 1,500 follows, ten for each follower. The store was full after 214 batches, in under 10 s, and then refused 2,022 with 503.
  No node died, and the sampled live heap stayed at 21 to 25 MiB. This was a new script, and followers of all 1,500 authors were not tried.
- **K29 is still unexplained.** In that run a full list node's resident memory peaked at 517 MiB, which is 91 over its `heap_mb`. On a machine of 16 GiB, `deploy` leaves 1,588 MiB for that excess and the system.
  A node of that size uses another collector, so this does not clear it. Neither such a node nor a move was tried.
- **K87 still shows.** `simulation/sweep 10000000000 100` ran on four threads for about 140 s, and was stopped. No seed had failed, but it does not say how many had ended.
  18 of 48 stack samples were in `NodeCache.level`, which sums over all of a node's files for each file that it fills. That is a matter of speed, and was left.
- **K28 and K96 were not tried,** for lack of time. Both need runs of `bench`.
- **K97 was not tried.** It needs the full rates, which four cores cannot carry.
