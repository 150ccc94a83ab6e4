# A session forgot what its watcher saw, and a watcher never got past a lost session

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A session saw 5 likes through a watcher in the east, and then 0 in the west, with the link cut.
With a cookie from before a restore, or a damaged one, five of five watches were refused, and the 409 had no `lossReport`.

## Cause

A watch took a copy of its session's token, and gave nothing back: neither its events' ids, nor the new token of a refusal.

## Fix

Each event that the app takes joins its id to the session's token, and a refusal goes through the code of a read's. A watch takes its token after the session's earlier calls. See [the design](../watchers-as-reads.md).

## Cost

A session's token has up to four parts while it has watchers. A session with more than three busy watchers makes a plain read for every third event.

## Test

`WatchTest.theSessionHoldsWhatItsWatchGave`, `manyWatchesKeepTheTokenShortAndDropNoId` and `aLostSessionIsReportedOnce`, and their twins in `watch.test.js`. The scripts are `session_forgets_what_its_watcher_saw` and `watcher_never_gets_past_a_lost_session`.
