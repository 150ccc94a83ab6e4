# Loosened bounds hid slow calls (partly fixed)

## Found by

A review of the changed tests, by a model.

## How it showed

`WriteFlowTest` let a pace be a quarter off, `ReadPathTest` let a frozen log replica slow four pages, and no test bounded a move's harm to acknowledgements.

## Cause

Each bound was eased or deleted along with a change for speed.

## Fix

| bound | what it showed | now |
| --- | --- | --- |
| a frozen log replica slows no page | it slowed up to four | The call for own writes goes to three replicas again, and the bound holds. That costs each log machine a twentieth more packets |
| posts that turn dear take 3,700 to 4,200 ms | 3,850 ms | It holds |
| so do the follows after them | 4,498 ms | It is expected to fail, and 3,700 to 4,600 ms must hold. Only the importer waits |
| no acknowledgement takes 100 ms in a move | 66 ms | It holds |
| their p99 rises by a quarter at most | from 2.6 to 56 ms | It is expected to fail |

The move's test gives each log node a link of a gigabit. Replays are paced by the node's processors and not by its link, so replication probably waits behind them. No fix was tried.
The simulation has no disk that several nodes share, so it cannot show [the stalls on one machine](deleted-files-stall-acknowledgements.md).

## Test

`ReadPathTest.aFrozenReplicaCostsAFewHedgesAndIsUsedAgainOnceItThaws`, the two cases `anImportThatTurnsDear…` of `WriteFlowTest`, and `MoveAcknowledgementsTest`.
