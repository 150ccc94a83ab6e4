# A refill saved a content that got 409

## Found by

An independent test of leads to lost data in release 0.4.0, by a model, from reading the code. The script came later.

## How it showed

A leader wrote a like that its peers could not save, and died. The identity was then saved with another content, and the first got 409. After a refill with the dead leader's disk, both counted.

## Cause

A refill sent every entry of an old log as a restore, which takes further contents of an identity. It must include the entries that are not known to be committed, since the last acknowledged one is always such an entry. Nothing on the disk told the two apart.

## Fix

Each replica keeps a mark, `served`: the last entry that it saw committed while its side served. A leader writes it before it acknowledges, and [a follower as it takes an entry](refill-drops-a-followers-last-entry.md). Entries up to the mark are restored as before. A later home entry is sent as a plain write, after all restores, if either of these shows that its group went on without it:

- The survivor's mirror has everything before the entry, and other events in its place.
- Another replica's old log has a mark of a later term. If the entry was ever committed, that log has it and restores it.

A content that then conflicts stays in a `.not-saved` file. With no such evidence the entry is restored, so an acknowledged last entry still counts beside the other side's rival.

Three simpler designs were dropped on paper:

- Sending every last entry as a plain write loses an acknowledged event whose rival the other data center has.
- Terms or offsets alone are no proof, since a side on old disks replaces acknowledged entries in the same way.
- Raft's own commit index is no proof either. The dead leader's disk and two old ones commit the entry before the side stops.

Cost: one write of some 25 bytes to the page cache for each entry, and up to one more sync a second for each replica, on another thread. Not benchmarked.

## What no design can tell

If the survivor saw no later home event of the partition, and both other disks are lost, all that is left is what an acknowledged entry would leave. Take a leader that writes content X and dies, while the other side saves content Y. In one run a follower had X, and the next leader confirmed it to a retry. In the other no follower had it, Y was mirrored, and the retry got 409.
The runs differ only on the two disks that are gone. Dropping X would lose a saved event in the first, so the entry is restored. So is every entry of a log that release 0.5.0 wrote last, which has no mark.

A mark trails by up to a second after a power loss, so [it then vouches for the whole disk](refill-drops-a-leaders-last-entry.md).

## Test

`RivalsInOldLogsTest`. Its five cases with a 409 fail if no entry is taken for replaced, and the case with old disks fails if the mark's index is ignored. `faults/refill/refill_saves_a_content_that_got_409.py` passes.
