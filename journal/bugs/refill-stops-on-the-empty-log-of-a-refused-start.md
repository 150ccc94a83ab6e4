# A refill stopped on the empty log of a refused start

## Found by

`RefillIT`, in one of two full runs of the system tests for this release.

## How it showed

A wiped data center was started with `--new-cluster`, was refused, and was then refilled. `refill` exited with 1, and said of one partition's three logs that "the file with entry 1 is gone or emptied". They had never had an event.

## Cause

A log with a term and no file of entries is taken for one whose files are lost. A group that is stopped in its first election looks the same. That run's folders were not kept, so this is inferred from the message and the code. A node now restarts as soon as it has the order, which makes that moment easier to hit.

## Fix

Such a log is passed over if its intact ballot says that it is of another history, and no store has noted a position in it. A refused start draws its own lineage, so it never held this data center's events.

A mark for logs that have never had an entry would also cover a refill that is started over during its own first election. That still asks for `--accept-loss`, which loses nothing there.

## Test

`OldLogsTest.theEmptyLogOfARefusedNewStartHoldsNothingUp`. Without the fix, the west never becomes ready.
