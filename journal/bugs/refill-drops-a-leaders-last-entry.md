# After a power cut, a refill dropped the leader's last acknowledged event

## Found by

A model, from reading the code, when it mended [the same loss on a follower's disk](refill-drops-an-acknowledged-rival-after-a-power-cut.md).

## How it showed

A side acknowledged a like in a partition, and lost power at once. It served from old disks, and took another content under that identity. Of its newest disks, a refill got only the leader's. It left the first like in a `.not-saved` file.

## Cause

A leader marks an entry as served before it acknowledges, but syncs the mark once a second. After a power cut, up to a second of acknowledged entries lay past the mark, and looked like those of a leader that had died before any follower had them.

## Fix

Leaders and followers now have one rule. Before a replica's word first acknowledges an entry, its mark durably vouches for all that its disk has.
A leader also keeps its mark in its machine's memory. The next start narrows the mark in the file only if the two match, which shows that no write to it was lost.

| option | against |
| --- | --- |
| Sync the mark before each acknowledgement | It cannot share the entry's sync, since it must follow a follower's answer. So every write would wait for two syncs in a row |
| Trust a mark only in the boot that wrote it | A disk can lose its cache while its machine runs on, as the script's does |
| Have the other replicas record that they went on without any restart | A side on old disks uses its terms again, so that record could name the wrong term. It also says nothing when those disks are lost |
| **Compare the mark with the machine's memory** | Chosen |

## Cost

Four stores to memory for each entry that a leader commits, and no system call. A replica that leads before it has followed syncs once more, at its first write. A hand-over no longer rewrites and syncs the mark, on either node. The file's format is the same.

If a leader's machine loses power with an entry that no follower has, a refill that gets its disk as it was now saves that entry, even if its content has since got 409. Before, the other replicas' marks or the mirror could rule it out. But a side that went back to old disks leaves the same marks and the same mirror, and there the entry was acknowledged.
One of the two must be wrong, and a further event is better than a lost one. The guarantees say so. After a mere crash of the process, the entry is still left out.

## Test

`RivalsInOldLogsTest.aLeadersLastEntryCountsAfterAPowerCut`, and the script `refill_drops_a_leaders_last_entry_after_a_power_cut`.
