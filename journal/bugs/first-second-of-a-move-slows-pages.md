# The first second of a move slows pages

## Found by

The comparison of 0.5.0 with 0.4.0 at `box`, by a model.

## How it showed

The page p99 of the worst 10 s was 22.0, 21.0 and 32.8 ms, against 14.2 to 16.5. The phase was not kept.

## Cause

[Later runs](../runs/throttle-runs.md) kept each second. Three of 0.5.0 gave 14.6 to 17.5, so the difference did not repeat, and I found no change of 0.5.0 that explains it. The guess that it came from the later list digests found no support.

Every run did stall in the move's first second, and in each run above 17 ms that second was in the worst window. Its p99 was 24 to 122 ms, and varied with the machine. Work began at a pace of 0.3 on all row and log nodes at once.
The log's pace counts bytes, and the replay's code is not compiled yet, so I take it that this pace filled the machine. No feedback acts that soon. Release 0.4.0 starts the same way, and was not run again.

## Fix

For store nodes beside a log or a gateway, the pace starts at 0.03 and rises by half every 250 ms, until the feedback's own pace is lower. The first second's page p99 fell from 45 to 116 ms to 12 and 16. It costs the work about a second.

## Test

`LatencyPaceTest.startsGentlyUnderTrafficAndSoonReachesFullPace` requires a mean pace under 0.07 in the first second, where it was over 0.3, and still full pace after 6 s.
