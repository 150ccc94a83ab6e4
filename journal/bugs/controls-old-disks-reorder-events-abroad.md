Outdated: this bug is fixed by [the first cut of an era](../first-cut-of-an-era.md).

# After control's old disks, the other side shows events out of order

## Found by

Two independent tests, of the core and of the unreleased fixes for 0.9.3, by a model.

## How it showed

In a partition, the east showed events, and its three control nodes then restarted on earlier copies of their disks. After the link healed, the west showed later events without earlier ones until it had caught up. No event was lost.

## Cause

The order of those events was lost with the cuts, so one cut must take them all. Two things prevent that.

- The first cut takes each partition as soon as it reports, and a frozen log node's partitions come later.
- A large cut is [split for the other side](end-of-a-control-outage-stalls-the-other-side.md), unless the log has restarted. A trace showed that the log's leaders report within 0.1 s, before they notice the loss. Control then takes it for an ordinary outage.

## Attempt

The first cut after a restart of control waited up to 10 seconds for every partition's leader. That was withdrawn. In the one run, a new leader of control took over after 4 seconds and knew nothing of the wait, and the frozen node's partitions had no leader for a minute. It also left the split as it was.
A wait without a limit would let one partition that is down hide the new events of all others after any restart. A fix needs lasting proof that cuts were lost, such as the last visible position on the log's disks.

## Test

`CutPlannerTest.theFirstCutOnOldDisksWaitsForEveryPartition` and `LedgerTest.lostCutsGetNoNewOrderIfTheLogReportsBeforeItRestarts` are expected to fail, and a fix must give them that proof.
The scripts are `controls_old_disks_reorder_events_abroad` and `controls_old_disks_show_partitions_one_by_one`. The second depends on timing, and its set-up fails in some runs.
