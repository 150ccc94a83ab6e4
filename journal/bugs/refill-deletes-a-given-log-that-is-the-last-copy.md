# A refill skipped a log that was given away, and the node deleted it

## Found by

A review of 0.9.0, by a model. An independent test of pairs of procedures then showed it on real processes.

## How it showed

A seat had just moved when the three holders lost their disks. The refill said that it had kept all that the disks held. Five saved posts were only in the giver's folder, which it then deleted.

## Cause

The `spare` mark said that the holders have all of a log, and was trusted for ever. A refill is just when that may be false.

## Fix

The mark now only allows a deletion, and proves nothing. A spare log is deleted once the leader's checksums show that it has the log's last event. Otherwise it is set aside and read, and so is that of a learner whose group has another history, and any log on a seatless node that missed a refill.

`StrandedLogs` reads such a log where it lies, with the code that a replica uses. Having an operator move it would have stopped every refill that overlaps a seat's move.

There is one new call, `current_checksum`. While the leader runs 0.9.0, a given log stays on its disk.

## Test

`StrandedLogsTest` and `faults/refill/refill_deletes_a_given_log_that_is_the_last_copy.py`.
