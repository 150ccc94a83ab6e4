# Declaring a data center gone

Current.

## The problem

The survivor of a lost data center went on as in a partition, for ever. A session whose last write had not crossed the link got 503, imports kept to a sixth of their pace, nothing was erased, and every answer said that it was behind.

| option | verdict |
| --- | --- |
| A field in the cluster file | Not built. Nodes would disagree while the file spreads, and an older copy would undo it |
| A new record in control's log, with its own rules for a side that returns | Not built. It needs a new format, and recovery has too many states already |
| The first half of a refill: record what was kept, so that sessions are checked against it | Not built. What is mirrored and what is visible differ, and a later refill judges old logs by the least that any refill kept |
| **Record a peer lineage that no data has** | Chosen. No format changes. The old side already stops when it meets a peer that knows another lineage, and a refill already pairs the two again |

A session then needs no list of what was lost. Once a cut holds all of this side's own events, whatever the session still awaits from the other side will not come, and it gets the usual 409.

## What stays as it was

**A survivor that restarts as a whole still needs `vouch`.** A lone data center does not. But this one's disks could be a copy from before the other side was refilled, and it would then serve old data with no warning.

If each side abandons the other in a partition, the one with the lower lineage stops at the heal, and its refill keeps the events of both.
I first let both go on. An independent test by a model showed that they then give stale answers with no warning.

With an archive, the log still keeps on its own disks what the other side has not mirrored, until they are short of room.

## A wrong guess

I expected the 409 to need only that rule. But a side that is cut off fails such a read early, before its own log's next sample can prove anything. Two of `AbandonedSideTest`'s four cases showed that.
The simulation's random faults do not draw an abandonment yet.
