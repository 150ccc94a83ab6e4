# A watcher's event lacked its viewer's saved write, or came late

## Found by

The known issues had the first. An independent test with recorded runs, by a model, showed it again and found the second.

## How it showed

In each recorded run, 34 to 122 watched counters lacked a write of their viewer that had been saved over 50 ms earlier.
While the stores trailed by up to 1.7 s, 24 of 108 events of a watcher with a viewer came over a second after a plain read had shown the change. That viewer wrote nothing.

## Cause

Watchers shared reads that had no viewer. [The earlier fix](watched-counters-lack-own-writes.md) made a watcher wait until the cut held everybody's writes from before its last event, which was both too little and too slow.

## Fix

Before each round, the gateway asks the log which of the due viewers have writes outside the cut, in one call for each partition. Those get an ordinary read with their viewer, and the rest share one as before. See [the design](../watchers-as-reads.md).

## Cost

Up to one call for each partition and loop every 20 ms, to two replicas, and one more round trip before such an event. A viewer who has just written costs a read of their own every 400 ms until the cut has the write.
While a gateway is upgraded and most of a partition's log replicas are not, each of that partition's viewers costs such a read.

## Test

`WatcherScenariosTest.everyEventHasTheViewersSavedWritesThoughTheCutsTrail` replaces a test of the weaker promise. Beside it are `aViewerWhoWritesNothingDelaysNoEventThoughTheCutsTrail` and `aLogOfAnOlderReleaseStillGivesTheViewersWrites`. The first of those two passes on the old code too, so only the script `watcher_with_a_viewer_is_late_in_a_surge` shows the lateness.
The first test's first draft allowed 30 ms between an event's read and its arrival, and one event of 22 came about 150 ms after its turn. Why that read took so long was not traced. The test allows 200 ms, and the cuts trail by over 600.
