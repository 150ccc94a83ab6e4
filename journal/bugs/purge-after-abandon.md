Partly outdated: a purge now ends beside [events that are held back](../held-events.md), and covers them once they are shown.

# After `abandon`, a purge wanted too little or too much of the gone side

## Found by

An independent test of recorded runs, by a model.

## How it showed

A purge of the survivor exited with 0 and left the texts that the gone side had deleted. And a purge that was ordered as that side failed blocked all later ones.

## Cause

A purge asked only the awaited sides what they had saved, so it wanted nothing of the gone side's streams. The earlier order wanted events that were mirrored, but that no cut ever showed.

## Fix

A survivor's purge wants all that it shows of the gone side. The second case ended with the fix by which `abandon` shows every mirrored event.

## Test

`theDeletesOfAnAbandonedSideCount` and `anOrderForEventsThatTheAbandonedSideNeverShowedEnds` in `ErasureProceduresTest`. The scripts are `faults/erasure/purge_after_abandon_leaves_the_gone_sides_deletes.py` and `faults/erasure/purge_waits_for_ever_for_an_abandoned_side.py`.
