# After all disks were put back, a session was not told of its lost write

## Found by

A model, while it fixed [the same fault after a restore from a backup](session-survives-restore-untold.md).

## How it showed

Every disk of both data centers was put back from a copy. A session whose post was saved after the copy got 409 only while the log was shorter than before. After that it got 200 without the post.
The same happened if one side's disks went back and took an unmirrored write with them.

## Cause

Disks keep their lineage, and the log uses the lost positions again. A session had nothing else to name the history of its positions.

## Fix

Control begins an era whenever it restarts as a whole, and records how long each stream was at that moment. A restarted log leader already waited for control's answer, and now gets it only once its length is on record.
A session stamps its positions with the era in which it got them. It has lost events if a later era kept fewer, or if its own era is missing from the list, because it began after the copy.
Cuts and receipts name their era, so a gateway that runs on through a restart gives no new position an old stamp.

| design not built | why not |
| --- | --- |
| the log's checksum at each position | a cut has none, so only writes would be covered, and each check would search the log or the archive |
| the Raft term | old disks use terms again, and the mirror has none |
| the time of the token, against control's times of being down | a wrong clock would give wrong answers both ways |

A token grows by about 10 characters, in a new version, which is issued only once no older gateway is left. A restart takes one more commit of control for each partition, and a read with an older session may wait half a second after it.

### Eras before the list

At first control kept 16 eras, and a session from before them was checked only by the length of the log. So was one whose disks went back to a copy from before the upgrade, since the new list begins after its era.

Now an era that is not in the list always counts as a loss, and control keeps 1,024. Nodes still get only the last 16 with each poll, and fetch the whole list when it has changed.
A session that was not used through 1,024 restarts of a whole control group gets one needless 409. No shorter summary can avoid that, since each era has its own lengths.

This made a second list harmful, as it would lack every session's era. A control replica of 0.5.0 drops the list from its checkpoint, and could have begun one after its own upgrade. So the first era also waits until all three replicas are upgraded.

### What no design can tell

A token of release 0.5.0 holds only positions. One from before the disks went back has the same bytes as one that 0.5.0 issued afterwards, at the same positions. It is checked by the length of the log until its next use.

## Test

In the simulation's `SessionErasTest`, the cases with a loss get 200 without the fix, and `manyRestartsNeitherHideALossNorMakeOneUp` does so with a list of 16. `faults/sessions/session_survives_old_disks_on_both_sides.py` passes.
