# The checker refused a true 409

## Found by

Seed 265 of the simulation, when other fixes changed its course. Seed 74 had once failed in what looked like the same way.

## How it showed

The east lost all disks but its log's, and was refilled. A later page of a refresh then got 409, and the checker called that malformed.

## Cause

The test was wrong. Control shared the log's disks, so the east served again for the 800 ms before its refill, and gave the page's cursor then.
The cursor named events that the west had not yet mirrored, so the 409 was right. The checker allowed it only for answers from before the kill.

## Fix

The history now has the moment of the refill. An answer of that side from the 3 s before it explains a later 409 in its session. Unlike those before the kill, these answers are still checked, and their writes must survive.

Seed 9200474 found another slip in the test: the copy of the disks for foreign folders stopped at a bad sector that an earlier storm had left. It now leaves that file out.
In seed 9300068, a storm damaged an old log's ballot, and the refill rightly waited for an operator. The simulated one was to decide only after all nodes were ready, and now does so before.

## Test

`CheckerTest.onlyASessionThatASideAnsweredJustBeforeItsRefillMayBeToldOfALoss`, and the three seeds, as long as they keep their course.
