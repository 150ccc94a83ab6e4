# A purge stayed done when a refill brought a deleted text back

## Found by

The simulation, with seed 1000000008046 at commit 894e3ba1.

## How it showed

The east acknowledged a post just before the link was cut, and the west then acknowledged its delete. The west abandoned the east, and purged. After the east's refill, the text was in the west's log and rows, and the west's status still said `done`.

## Cause

A purge covers positions. One that is ordered while the other side is abandoned knows only those that were mirrored. A refill carries the other events over, at later positions. The refilled side widened its purge to them, but the survivor did not, so only a routine pass would have erased the text.

## Fix

Control records how much of each stream a refill kept. If a purge ends at or before that point, a gateway asks what has been saved, and widens the purge if the stream has grown (`Purger.coverRefills`). It does so in each round, and before it says `done`. While the refilled side cannot say, the status is `running`. Nothing new is stored or sent.

The survivor of a cluster that has ever purged makes one more pass after each refill or join, or up to one for each partition if writes are rare. Until the refilled side has saved an event in every partition, `done` needs its answer.
A mark on the orders that were given alone would spare that. But every replica, and every call that passes orders on, would have had to keep it.

A gateway of an earlier release still says `done` too early. Events that a log node carries over later, from a folder that was away during the refill, count as new ones, and need the next purge or a routine pass.

## Test

`ErasureProceduresTest.theSurvivorsPurgeCoversWhatARefillBringsIt`. The seed passes at its commit with this fix applied.
