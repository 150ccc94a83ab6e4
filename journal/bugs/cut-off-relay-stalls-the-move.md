# A relay that was cut off from the log stalled the whole move

## Found by

An independent test of verification and rebalancing, by a model, on real processes.

## How it showed

During the fetch, one of four row nodes lost its links to the log, and still answered its peers. No shard got two live copies until it was killed.

## Cause

A relay answers that it is overloaded while its own fetch is open, and its peers asked again without end.

## Fix

After two such answers for a chunk, a node asks the log itself. Answers do not count while its own chunks are overdue too: under a low limit, every node would otherwise scan the log for itself.

## Test

`RelaysTest.aNodeThatIsCutOffFromTheLogHoldsNobodyUp`. On 199fe28 it never ends. `faults/move/cut_off_relay_stalls_the_move.py` passes.
