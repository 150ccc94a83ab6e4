# A lagging replica's answer hid that the sides were parted

## Found by

Seed 6100279 of the simulation, when another fix changed its course.

## How it showed

The west's log nodes were starved, and reads in the sound east waited 1.5 s. With a lagging replica as the only one in reach, they got 503 for as long as that lasted.

## Cause

The mirror counted any answer as a success, also "no news" from a replica that was behind. So the side was not parted, and its gateways waited for events that could not come.

## Fix

An empty answer counts only once a majority has given one. The mirror asks both other replicas when its source is quiet, so that one dead node delays nothing.

Cost: an idle partition makes three calls across the link where it made two.

## Test

`ChangedLogTest.aLaggingReplicasAnswerDoesNotHideThatTheSidesAreParted`, which fails on 7803ca8.

`LostDisksTest` sent its write to the replica that had last reported to control. A diverged replica stops reporting and hands over, so that held only by the timing of the hand-overs, which this fix changed. It now writes to all three: each must refuse, and the one leader must name the cause.
