# A hot set showed an abandoned history after the log's newest disks were back

This bug was never released.

## Found by

`ChangedLogTest.noReadShowsTheOldHistoryOnceTheRightLogIsReady`, in two of its six cases, once all of the new designs were merged. An earlier commit of the hot set had passed it.

## Cause

A side took writes on old disks, and then only the log's newest disks were put back. Both histories were as long, so no fetch showed the difference. A starting log replica has the stores compare their
copies with it, but nobody asked the gateways. A set was emptied only when its gateway heard of the new era, and the log could be ready before that. A read of one post needs no store, so the set answered it from the abandoned events.

## Options

| option | verdict |
| --- | --- |
| Make the log wait for the new era | Gateways hear of an era later than the log does, so a gap would remain |
| Empty each set whenever a log replica starts | A plain restart would cost a replay |
| **Have the replica ask the gateways as it asks the stores** | Chosen. It is one more small call for each gateway at a replica's start |

A set that is copied from a sibling had no checksum for a stream until that stream's next event. It now asks the log for them when it starts (`LogCheck`).

## What remains

As with a store, a gateway that does not answer within 300 ms compares when it can. A set that has just been emptied could also take a value from a store or a sibling that is still comparing.
That needs a read or a copy within those milliseconds, and the new era empties the set again. No test reaches it.
