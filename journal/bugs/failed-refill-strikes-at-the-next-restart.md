# A failed `refill` struck at later restarts

## Found by

An independent test of leads to lost data in release 0.4.0, by a model.

## How it showed

`refill` exited with 3, and the side later served. Two log nodes that were then restarted set their logs aside, and the side went down.

## Cause

The order lay on each disk until the node's next start, whenever that was.

## Fix

The command first asks every node whether it can take the order. A node that takes one restarts at once, by itself. An order of an earlier release is dropped.

Taking orders back, or letting them expire, was not built: neither helps if the command or the node is killed in between. If a node dies between the two rounds, the command fails, and running it again completes the refill.

## Test

`PutBackTest.theOrderOfARefillTakesEffectAtOnceOrNever`, which fails on 199fe28. `faults/refill/failed_refill_strikes_at_the_next_restart.py` passes.
