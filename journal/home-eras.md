# A session names the eras of its positions' homes

Current. Commit 6846099f has the rules that this replaces.

## The problem

A session token names an era, so that a restore which uses its positions again can be noticed. Up to 0.9.3 that was an era of whichever side had shown the positions. But only a stream's home can lose events. A mirror that is put back merely fetches them again.

So the wrong side judged, and each gap got a rule: one for losses of the mirror alone, one for a side that is silent, and a made-up last era for a side that has stopped. Control also recorded in which of its own eras the other side had served.
A session that had lost nothing still got 409 if a side had restarted as a whole since the copy.

## The design

A position is stamped with an era of the side that wrote it, much as Kafka's consumers keep the leader's epoch with an offset. Control records the other side's eras before any cut takes their events, so the newest recorded one is right for every mirrored position that it shows. It goes with the visible cut.
Each side then judges by lists that it already has. Three cases of `SessionErasTest` that got 503 now get their true 409 at once, and the needless 409 is gone. The three rules and the extra records are deleted.

## What the first form missed

An independent test by a model found the first two of these by reading, and the third on real processes.

| case | cure |
| --- | --- |
| A control node or hub of 0.9.3 names no era of the other side, and a gateway kept that 0 for good | A named era replaces 0. Meanwhile the gateway stamps with its own era, as before |
| A gateway that reaches the log but not control stamped a duplicate's mirrored position with an old era, which gave a needless 409 | The log passes the era on with that position |
| After a cold backup, every read was stamped with the era of the restart. The restore lost that era, so sessions got 409 although all their events were there, in 88 reads of a run with eight restores | A token names the earliest era that already had its positions |

## Older tokens

The plan was to judge a token with a mirror's stamp by that mirror's list alone, since that seemed to risk only a needless 409. It can also miss a loss: the home is put back and uses the positions again, while the mirror is silent or has stopped.
So one short rule stays for such tokens. They wait at the positions' home while the other side is out of reach, and get 409 once it has been refilled. Any successful read replaces such a token.

A stamp of the home is also a valid token of version 3, so gateways of 0.9.3 judge it rightly during an upgrade. Version 4 can hold nothing else, and waits for the cluster version.
