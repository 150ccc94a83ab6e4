# A shard's only live copy was dropped as a spare

## Found by

An independent test by a model, which followed a lead from a reading of the code.

## How it showed

One of two list nodes was dead, and the data grew past 90% of the other's room. That node dropped spare copies, and a fifth of the reads got 503, while its whole overflow was unused.

## Cause

A node could not know whether a spare was being read, so all were alike to it.

## Fix

Control tells a list node which of its spares have a partner that is silent, replays or stands still. Such a spare counts as a copy that serves, and may use the overflow. It goes only when that is full too, which is a tenth of the room before writes could be refused.
Counting it toward the fullness instead would have let one dead node refuse all writes of both data centers.

## Cost

While its partner is away, a node may put data on its disk sooner, and the status does not show that in the fullness. Control's answer to a list node with spares is a few bytes longer.

## Test

`SpareListCopiesTest.aSpareThatAnswersAloneStaysUntilItsPartnerIsBack` and `evenThatSpareGoesBeforeItCouldCauseARefusal` fail without the fix, as does the script `last_list_copy_is_dropped_as_a_spare`.
