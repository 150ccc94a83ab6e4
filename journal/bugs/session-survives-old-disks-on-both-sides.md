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
Tokens of earlier releases have no stamp until they are next used, and eras are kept for 16 restarts. Such sessions are checked as before, by the length of the log.

## Test

In the simulation's `SessionErasTest`, the cases with a loss get 200 without the fix. `faults/session_survives_old_disks_on_both_sides.py` passes.
