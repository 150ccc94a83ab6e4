# Running nodes kept a fork of equal length

## Found by

An independent test of the first fix for [abandoned histories](list-store-keeps-a-forked-history-when-the-newest-disks-return.md), by a model.

## How it showed

Both histories began with a restart and had one write. With the newest disks back no node restarted, and the list store showed the abandoned post until its next comparison with the log.

## Cause

Control's records hold only a version and steps, and disks that go back use the same terms again. The two logs were equal byte for byte, and so were their fingerprints.

## Fix

Each record ends with the time at which it was made. That also tells a control replica of an abandoned history from its peers. Cost: six bytes a record. Earlier releases skip the field.

## Test

`PutBackTest.noReadShowsAnAbandonedHistoryThatLooksLikeTheRightOne`, which fails if the time is always 0. `faults/old_disks/running_nodes_keep_a_fork_of_equal_length.py` passes.
