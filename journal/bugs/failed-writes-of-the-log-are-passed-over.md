# Failed writes to a segment, the roster and a mark were passed over

## Found by

A [run on 488 machines](../runs/five-hundred-machines.md), and a review of 0.9.0 by a model.

## How it showed

A write to a live segment once failed with "Bad file descriptor", and the replica went on with the same descriptor. The other cases were found by reading.

## Cause

What closed the descriptor, if anything did, is still unknown. A trace of every failed `close` in nine minutes of faults showed none. A later reading of every raw `open` and `close` found no second close and no use after one, and a trace of a start of `dev` showed no failed `close`.

A segment kept its descriptor after a failure, so later entries could have gone to another file. A failed write of filler was ignored. A holder announced a seat's move although its roster could not be saved. The `reached` mark was tried once, in silence. Three classes disagreed on whether a folder holds a log.

## Fix

A segment closes a descriptor that has failed, and the log drops what was not synced. A failed write of filler fails the append. A seat moves only once the roster has it, and a node confirms a peer's new machine only once its disk no longer names the old one. The mark is reported and tried until it is written. `OldLogFolders.holdsLog` is the one test for a log.
The roster is also read with the patience that ballots have.

A full disk now fails appends up to 64 KiB sooner. A node that cannot write its roster cannot be drained, and holds up the replacement of a peer until it is mended.

## Test

`FillerTest.aFailedWriteIsReportedAndItsDescriptorIsNotUsedAgain`, `StrandedLogsTest.aHolderThatCannotStoreTheMoveKeepsItsSeat` and `OldLogFoldersTest.aFolderWhoseLogFilesAreGoneIsNotSpare`. There is no script.
`ReachedMarkTest` has the mark's retry.
