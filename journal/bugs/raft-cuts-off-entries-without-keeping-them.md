# Raft cut off entries without keeping them

## Found by

A reading of the fix for [newest disks that return in turn](newest-disks-put-back-in-turn-lose-a-saved-event.md), by a model. The overwritten entries were found while writing its test.

## How it showed

Only in tests.

- A restarted replica with the best log entered Raft, lost the election, and was truncated. Its last entry was not kept, though it may have been acknowledged before both peers went back.
- A replica whose log ended in a later term of an abandoned history counted as the best, and would lead peers that had committed other entries there.
- Control kept nothing of what it cut off, not even an operator's command.

## Cause

Only the rejoin's own cut called the listener. The rejoin compared logs up to the last entry that both knew to be committed, and a quiet log knows that of none of its last terms.

## Fix

Every cut goes through `FoundEntries`, which hands over the entries that were on the disk at the start. Before a restarted replica enters Raft, it checks that it holds each peer's last committed entry, and otherwise copies from that peer.

Control keeps each command that it cuts off in a file, and logs it. It does not carry the command out, since the usual cause is a leader that died, and the sender was then told of a failure. A rollback must not strike when that node returns hours later. Cuts and halts are derived again.

Cost: one more small file is synced when found entries are cut off.

## Test

Both cases of `FoundEntriesTest`, and `ReturnOrderTest.aCommandThatControlCutsOffIsKept`. All fail on 7803ca8.
