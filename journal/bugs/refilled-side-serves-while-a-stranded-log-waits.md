# A refilled side served while old logs waited on nodes with no seat

## Found by

An independent test of pairs of procedures, by a model, on real processes.

## How it showed

`refill` named the logs, and said that the side answers nothing. The side showed a deleted post and lacked a saved one. In a second case, a learner's old log was never read, so the command waited for ever and did not name another log that was damaged.

## Cause

A partition counted as whole once its three present holders were done. Only a seated replica read old logs.

## Fix

The order of a refill names the log nodes that take part, and each stores that list. `RefillBarrier` holds a partition back until none of them has an old log of it left. Those logs are [read where they lie](refill-deletes-a-given-log-that-is-the-last-copy.md).

Before that point, a partition took any restore from a replica's node, so an import through a gateway on that node could pass older events. It now takes only those that are marked as coming from an old log.

A drained node that dies during a refill must now be started or replaced. One that was down beforehand [was not waited for](refill-passes-over-a-drained-node-that-is-down.md).
There is a new call and a new small file, and two messages gained a last field. A refill must end before an upgrade from 0.9.0 begins.

## Test

`StrandedLogsTest.itsPartitionWaitsUntilThatLogIsReadOrGivenUp`, `faults/refill/refilled_side_serves_while_a_stranded_log_waits.py` and `faults/refill/refill_beside_a_seat_move_never_names_a_damaged_log.py`.

`LogSeatsTest` required such a refill to stop for an operator, who moved the folders. That wait was itself a listed limit, so the test now requires the same event on both sides with no such step.
