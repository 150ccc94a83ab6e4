# A disk that hung kept a node from hearing that seats had moved

## Found by

`simulation/sweep 7000100 60`, at seed 7000136, after the hand-over of seats had changed.

## How it showed

The east's disks hung while all three seats of a western partition moved. An eastern gateway then answered without events that the west had saved over 3 s before, although the link was up.

## Cause

The thread that trades moves, replaced machines and removed tokens also wrote the roster, and hung at the first change. The gateway went on calling the former holders, and took their refusals for a partition.

## Fix

What a node hears is written on a thread of its own, which starts at the first such change. A seat is still given away only once the move is durable, and a new machine is confirmed only then.

## Test

`LogSeatsTest.aNodeWhoseDiskHangsHearsOfEveryMove`. There is no script.
