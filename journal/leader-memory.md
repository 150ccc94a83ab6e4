# What control's leader keeps only in memory

Current.

In 0.3.0, a leader that died just after the last cutover took the watch over the row store with it. No shard was sent back
from a row store that made pages take 1.2 s, and a `finish` that was waiting freed the list copies at once. Control's log
held every wish and every stop, but nobody had listed what it did not hold.

## The rule

A piece of the leader's state is one of three kinds. It is **recorded** in the control log, or **heard again** from the nodes,
or a **timer** whose restart only makes a guard wait or watch for longer. A new leader takes no step of the move until every
store node has reported, or has been silent for the 3 s that make it count as dead. It makes cuts and records commands meanwhile.

| state | class | it guards | in 0.3.0, a new leader | now |
| --- | --- | --- | --- | --- |
| whether the last cutover is on probation | `CutoverGuard` | pages; the way back | sent nothing back, and finished at once | recorded in `BakePeriod`, with the cutover itself |
| retreats so far; whether the next takes all shards | `CutoverGuard` | an end to tries that harm pages | counted from 0, so the move never stopped | recorded |
| more caution after a retreat | `Trial` | pages | went on at once | the trial's length follows from the recorded retreats |
| the probation's minute; calm, slow and harmful periods | `CutoverGuard` | as above | | timers |
| copies that are proven, or avoided | `Trial` | pages | proved them again | the same |
| the digest that passed | `Verifier` | a late copy is not read unverified | had none | has all copies compared again |
| the move's speed | `TimeLeft` | | had none | measures it again |
| the list store's latency, to compare with | `RowStoreWatch` | against needless retreats | | lost once the list store has no traffic. Stalls then count against the row store, which errs toward the way back |
| whether the row copies are in an outage | `Controller` | against needless retreats | took copies that had not reported for gone, and excused the row store until they were live, which overloaded ones never are | heard again |
| free disk and sizes of copies | `StoreNodeTracker` | room for a backfill | passed a start that waited for disk, since no node had reported any lack | heard again |
| which list copies do not fit | `StoreNodeTracker` | a rollback goes whole or waits | could roll back the shards of whichever list node reported first | heard again |
| applied cuts, digests, the plan that each node follows | `StoreNodeTracker` | epochs change only onto live copies | heard them again. No report means not live | the same |
| how long a node has been silent | `StoreNodeTracker` | takeover from a dead list node | counted from its own start | the same: a timer |
| the list store's size when the link was cut | `StoreNodeTracker` | room for the other side's events | took the present size, so each new leader gave away half of the rest again | the list nodes keep it, and report it |
| the other side's lack of room | `flow` | as above | heard it again within 250 ms | the same |
| when each cut was made | `CutTimes` | old reads end before a copy is freed | took the cuts for as young as they can be | the same: that only lengthens the wait |
| a slow copy's patience; the wait for lag; the wait before a moved copy is freed | `Participants`, `Preflight`, `Relocation` | | | timers |
| the rows behind a mismatch | `BucketInspector` | | asked again | the same |
| the log's positions, and the other side's cuts | `CutPlanner` | cuts only rise | began from the recorded cut | the same |
| the visible cut | `VisiblePublisher` | reads never go backward | learned it from a majority before it answered | the same |
| which shards the visible cut passes over | `VisibleTarget` | freshness | waited a second for each silent node | the same: a timer |
| lag, learned costs, the pace and its baseline | `flow` | latency | began gently, and judged by fixed limits | the same |
| whether the ledger has gone back in time | `RecoveryCoordinator` | saved events | asked again before it made a cut | the same |
| commands in flight | `Leader` | | refused them, and the gateway sent them again | the same |

## Where the probation goes

| option | verdict |
| --- | --- |
| Every new leader starts a probation | No record is needed, but an election a week after the move could send shards back, and the retreats would still not be counted |
| Count retreats by the shards' epochs | An operator's rollback raises them too |
| A new format of the record | A replica of 0.3.0 stops at a newer format, so a rolling upgrade would lose control's majority |
| A last field that older releases skip | Chosen. It is written whole, and only when it changes |

The audit trail's flags are further lines of an entry's `origin` for the same reason: entries lie in the middle of a record.

`LeaderChangeTest` in `control` restores each new leader from a checkpoint, and the one in `simulation` kills the real one.
Six of the first one's eight tests, and all of the second's, fail on 0.3.0.
