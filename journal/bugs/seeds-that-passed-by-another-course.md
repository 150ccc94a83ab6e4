# Three seeds passed only because they took another course

## Found by

Sweeps of the simulation for the first releases. A later reading of the journal, by a model, noticed that no test held what they had shown.

## How it showed

All three had a 16 KiB heap, and background threads that wait up to 100 ms for each task. No answer was wrong.

| seed | failure | repeated on |
| --- | --- | --- |
| 205195 | replays kept stopping just short of the newest cut, and were not live in 30 s | not repeated: it passes on the commit before its fix |
| 6100279 | a row node replayed at little over the traffic's rate, and was not ready in 30 s | 0f65cda4 |
| 7400601 | the last export never ended within the simulated client's 8 s | 778cb17b |

## Cause

- 205195: a replay turned live only at the end of a step that had reached its cut.
- 6100279: a step of a replay had to fit a share of the heap. Each held some 40 events and took 400 ms, against about 60 new events a second.
- 7400601: the test. An export is a stream with no deadline, and here it came in chunks of 1 KiB. The simulated client gave the whole body the time of one call.

## Fix

The product needed no change. The first was fixed in 1422f8b3, and the second ended when a replay's step came to be bounded by the disk.

The simulated client now takes a long body in parts, and gives up after 8 s for one part. Exports of over 8 s, which used to count as unanswered, are now checked too.

## Test

| test | fails when |
| --- | --- |
| `AdvancerTest.aReplayThatKeepsStoppingJustShortOfTheNewestCutTurnsLive` | only a step that reaches its cut can turn a copy live |
| `AdvancerTest.aReplayWithATinyHeapAndSlowThreadsGainsOnTheTraffic` | a replay's spool is held to the heap |
| `FoundFaultsTest.anExportThatTakesLongerThanACallMayIsWhole` | the client is the earlier one |

I first scripted 6100279 as a whole cluster of its shape, with a row node wiped under 160 calls a second. That passed, but took four minutes. A smaller cluster passed on 0f65cda4 too, so it showed nothing.
