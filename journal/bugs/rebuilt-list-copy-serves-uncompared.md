# A rollback handed the reads to a rebuilt list copy with no comparison

## Found by

A model, while it mended [the verification before a cutover](copy-goes-wrong-before-its-cutover.md).

## How it showed

A link changed a text on its way to the list node, in a rollback after `finish`. The wrong copy took the reads, the three right ones were freed, and 10 pages of 10 were wrong.

## Cause

A list node always reported its copies as verified, and a rollback waited only until they were live. It also handed the reads to a list copy that had differed.

## Fix

A list copy counts as unproven until it has passed a verification, as a row copy does. One that is rebuilt is compared as soon as it is live, in a hold too, and neither a rollback nor a retreat uses it before.
If it differs, [the log decides](wrong-rows-serve-on-beside-a-right-list-copy.md).

A rollback is also the way out of a sick row store, so that must not hold it. One row copy is witness enough, slower ones get the usual patience, and with none live for 10 s the rollback goes on.
Only a `rollback` that is asked for while the shard is `blocked` lets a list copy serve that differs. An earlier one was given without that knowledge.

A rollback after `finish`, or after a restart of the list node, takes one verification longer. List nodes of 0.5.0 still report every copy as verified.

A list copy that is rebuilt while it is the serving store answers at once. Since 0.9.3, [a mismatch has it replayed](wrong-list-copy-serves-on.md).
Its replay is [checked against the log](rows-take-over-without-a-witness.md).

## Test

`ArbiterTest.aRollbackComparesARebuiltListCopy` and the six cases around it. On 7803ca8 the wrong copy gets the epoch.
`faults/verification/rebuilt_list_copy_serves_uncompared.py` passes. Its link now keeps the text's CRC, so that only the comparison can catch it, and the rollback must end once the link is sound.
