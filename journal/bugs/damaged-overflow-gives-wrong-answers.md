# A damaged byte in the list store's overflow was served

## Found by

An independent test by a model, which followed a lead from a reading of the code.

## How it showed

A list node was past its memory, and one bit of a text changed on its disk. "gives 5 stars" came back as "gives 1 stars", with 200 and no warning.

## Cause

The overflow's files were mapped, and read like any memory. No byte of them had a checksum. Counters, feeds, indexes and addresses lay there too, and a wrong address could lead anywhere.

## Fix

Every read and write of those pages goes through `CheckedPages`, which checks a copy of the sector against a checksum in memory. A copy of a shard that meets damage is freed and replayed, as a row copy is.
[The design](../checked-overflow.md) has the options.

## Cost

The checksums take 1/128 of the overflow's size in memory, beside `heap_mb`. Work on pages of the overflow takes more processor time. Pages in memory pay one comparison for each field.

## Test

`DamagedOverflowTest` changes one bit of any block, index or gap. `ListOverflowTest.aCopyWithDamagedTextsOnTheDiskIsBuiltAgainAndGivesNoWrongOne` fails without the fix, as does the script `damaged_overflow_gives_wrong_answers`.
