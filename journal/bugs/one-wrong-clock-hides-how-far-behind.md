# One wrong clock hid how far behind a side was

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

With one gateway's clock five minutes fast, another that restarted in a partition said `Feedshift-Behind: 3` after 71 s. A chain of refreshes missed a post for good.

## Cause

The time of the last complete moment travelled as Unix time between three clocks, and control kept the highest.

## Fix

Gateways and control exchange ages, and hold them by their monotonic clocks. A gateway dates what it tells from the replica's last answer, so a call that sat in a paused node's socket makes nothing younger.
A replica uses its wall clock only to measure its own downtime. A starting gateway takes the median of the replicas, or the older of two, and is not ready until a majority has answered.

`CompleteAt` and the file `complete-at` gain last fields, about 450 bytes. A gateway that restarts in a partition while control still runs 0.4.0 overstates how far behind it is.

The first version was never ready beside control of release 0.2.0, which lacks the call, and `UpgradeIT` caught it. A replica that refuses the call right after it has given a cut now counts as knowing nothing.

## Test

`RefreshTest.noWrongClockHidesHowLongASideHasBeenBehind` fails on 199fe28 for a fast and for a slow gateway. `faults/reads/one_wrong_clock_hides_how_far_behind.py` passes.
