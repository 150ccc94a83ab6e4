Outdated: a tie in a view that serves now [bars only that view](../tied-views.md).

# A mismatch in a view that did not serve yet failed all of its shard's reads

## Found by

A model, when it held [the stated limit](../limits-of-0.9.2.md) K47 against the specification.

## How it showed

While a view was being verified, its copies differed with no majority. Every row copy of the shard was barred until replays had settled that, although all of them agreed in every table that is read.

## Cause

Control got one digest for a copy and its views, and could not tell which part differed.

## Fix

While a digest covers a view that does not serve, the report also has a hash of the other buckets. If all compared copies have the same one, the row copies that served go on serving. The mismatch is settled as before, and the view waits for that.

While the row copies are replayed, one of them carries the shard's reads. A tie in a view that serves still bars whole copies, and so does one with a node of 0.9.2. Barring one view would need a record of trust for each view of each copy.
Before a cutover, a list copy whose view agrees with no row copy's [is replayed whole](wrong-list-copy-serves-on.md).

## Test

`MismatchTest.aMismatchInANewViewFailsNoOtherRead`.
