# Row copies that were all wrong in one way took over from a lost list copy

## Found by

A model, while it mended [the verification before a cutover](copy-goes-wrong-before-its-cutover.md).

## How it showed

The list node was down, and a link changed a text on its way to every row node. The row copies agreed with each other and took over, and 10 pages of 10 were wrong.

## Cause

Their agreement says nothing of what they have in common: the way from the log, which in a large move is one relay's memory for each chunk. Nothing compared what they got with what the log sent.

## Fix

The log is the witness. A log node adds a CRC-32C to each part of a replay's chunk, relays pass those on unchanged, and every receiver checks them. A damaged chunk is fetched again, from another replica or past the relay.
A replay that only gets damaged chunks stands still, and is `blocked` after a minute. This covers the list store's replays too.

It costs a pass over each chunk at both ends, and 4 bytes a slice. Live steps carry no checksum: TLS guards their one hop. Nodes of 0.5.0 neither send nor check them.

What is left has no witness: a fault in the row store's own code that builds every copy wrongly in the same way, while no list copy exists. The only other choice is to wait for the list copy,
which is an outage without end when its data no longer fits, and that is a reason for the move. A list copy that serves alone is no better proven. When one is back, [the log decides](wrong-rows-serve-on-beside-a-right-list-copy.md).

## Test

`RelaysTest.aChunkThatIsDamagedOnItsWayIsFetchedAgain` and `aChunkThatIsDamagedAtItsRelayIsFetchedFromTheLog`. Both fail when nothing checks the sums.
`faults/verification/rows_take_over_without_a_witness.py` passes, and now also requires the takeover once the link is sound.

The other scripts, and `DashboardIT`, need a copy that is built wrongly. Their link now swaps the text for one with the same CRC, which stands for a fault behind the check.
