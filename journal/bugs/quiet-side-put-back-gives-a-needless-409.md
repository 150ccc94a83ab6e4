Outdated: sessions now name [their positions' home eras](../home-eras.md), and the rules below are deleted.

# A side that lost nothing gives its readers 409

## Found by

An independent test of the sessions, by a model.

## How it showed

Apps wrote only in the east. The west's disks were put back, and it mirrored all the east's events again. Sessions that had read in the west got 409, on both sides.

## Cause

For a mirrored stream, an era keeps only what its old cut held. A session with the west's stamp beyond that counts as having lost events, though their home still has them.

## Fix

A first design was dropped, since it can miss a loss. The west's new era could keep the east's streams whole, if the east has begun no era since the copy.
But the east's disks may go back too, before the west has mirrored those events again. Then no list would tell the session.

So each era keeps what it did, and a gateway judges a session by both sides' lists. Positions that only the mirror has lost count as unchecked until the gateway's own cut holds them, and then get that side's stamp.

That holds only if their home has not restarted as a whole since the copy. Otherwise the session may have seen a fork of the same length, and its token does not name the home's era.
Such a session still gets one needless 409. To end that, tokens would need a new version, which gateways of 0.9.0 refuse during an upgrade.

I first inferred "no restart since the copy" from the lengths that the home's eras had kept. That passed in simulation and failed the script, since lengths cannot tell an earlier restart of a quiet partition from a later restore.
An era now names the other side's newest era that was on record, in one more number that older releases pass on unread.

For 0.9.3, a design with no new version was worked out by reading, and not built. A gateway would stamp mirrored positions with their home's era, which control records before a cut takes those events.
But the list that gateways get may end in a stand-in era, which they cannot tell from a real one, and a stamp with it would give a needless 409 of its own. A stamp of the other side also makes a session wait for news of that side's restarts, and marks a batcher's chain as that side's.
That would touch every session, to spare a few of them one 409.

While the west cannot fetch those events again, the session now gets 503 there, as in any partition.

## Test

`SessionErasTest.aSideThatLosesOnlyWhatItMirroredSpoilsNoSession` and `faults/sessions/quiet_side_put_back_gives_a_needless_409.py`. `butItHidesNoLossOfTheirHomeBeforeItHasThemAgain` and `norThatTheyWereOfAFork` hold the cases in which a loss must still be told.
`SessionErasTest.evenIfTheirHomeHasRestartedSinceTheCopy` shows the 409 that is left, and is expected to fail.
