Partly outdated: [the first cut of an era](../first-cut-of-an-era.md) has replaced the rule for which cuts stay whole, and closed what is called open here. The parts are [smaller now](starved-stores-are-buried-by-a-backlog.md).

# The end of one side's control outage stalls the other side

## Found by

An independent test of the core, by a model.

## How it showed

The west's control had no majority for 55 s, while its log saved 3,000 posts a second. When it returned, the east's pages got 503 for about 6 s.

## Cause

The west's first cut took all 165,000 posts. The east admits a remote cut only whole and applies cuts in order, so its own events waited behind that one.

## Fix

The history that the other side follows has a cut of 5,000 events or more in up to 128 even parts, so the backlog is paced like a partition's. Its home showed those events at one instant, and each partition keeps its order, so the parts reorder nothing. The first cut after a refill stays whole, because readers had seen its events in [an order that is lost](refill-stalls-the-survivor.md).

In 0.9.2 the parts could reorder events after control's disks went back, since lost cuts had shown them. That was found by reading. An independent test of the core, by a model, also showed it on real nodes (`faults/old_disks/controls_old_disks_reorder_events_abroad.py`). A cut now stays whole if it has events from before a restart of the log.
So the other side can stall again if a whole side restarts at the end of its control's outage. `LedgerTest.eventsThatALostCutMayHaveShownGetNoNewOrder` fails without that rule.

**Still open:** that script, in which only control's nodes are restarted, still shows the parts out of order. The new era lists no length, because [the log's leaders report before they notice the loss](controls-old-disks-reorder-events-abroad.md).

One attempt failed. Each log leader reported the position that control had last called visible. If control lacked it, the next cut waited for every partition, and stayed whole. The script failed as before, perhaps because the log nodes restart, and forget that position, before they report.
Keeping the first cut after every restart of control whole was not tried, since the stall would then return after an ordinary outage.

An empty answer from the returning control also hid the start of the catch-up. A catch-up now goes by [when the cuts last kept up](split-inside-one-side-stops-the-other-sides-reads.md).

Smaller cuts at home were considered. They would have lengthened the home side's own outage.

No format or message has changed. Many small steps cost the stores more than one large one. After an outage of an hour the parts are large again, as are the thinned steps of so long a partition.

## Test

`PartialOutageTest.whatWasSavedInAnOutageOfControlEntersTheOtherSidesCutsInSteps`, and `faults/links/end_of_a_control_outage_stalls_the_other_side.py`.
