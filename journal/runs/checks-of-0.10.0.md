# Outside checks of release 0.10.0

A model that wrote none of this release's code read its changes, and ran the unchanged programs as separate processes on four cores, with the data centers 60 ms apart. The load and the checker share no code with the project, and are not in this repository.
Each line is one run. The seeds choose the faults and the events, but threads and timing differ between runs. [The changed tests](../changed-tests.md#release-0100) were judged separately.

**No run here is on the final code.** The last was on 55c87179, before the keyed views, the daily verification, the changes to imports and the header `Feedshift-Time`. A last run was planned, but no cores were free for it. [Later checks](checks-of-0.11.0.md#what-was-left-of-0100) ran the final code, and found the cause of needless 409s like those below.

## Faults under load

The load sends every kind of event and read, with sessions, refreshes, retries to either side and exports. The checker judges each answer against the promises, and after a purge it searches all files for deleted texts.

| commit | seed | what happened meanwhile | events | result |
| --- | --- | --- | --- | --- |
| 8ceced32 | 1001 | Kills of a role and of a side, pauses, cuts and an emptied disk, beside moves, purges, new views and an archive | 14,119 | passed |
| 8ceced32 | 1002 | List stores that overflow, with kills, pauses and partitions | 15,785 | no wrong answer, but finds 1 and 2 |
| 8ceced32 | 1003 | A rolling upgrade from 6846099f in random order, beside moves | 11,952 | passed |
| 8c7bfa31 | 1004 | List stores that overflow, with purges. The overflow's files were searched too, and had no deleted text | 17,747 | no wrong answer, but find 1 |
| 499370ea | 1005 | Nine kills, pauses and cuts of a zone, of four uneven ones, while nodes were added and drained | 15,605 | passed. During a loss, no call without a session was refused at a surviving gateway |
| 499370ea | 1006 | Zones and split shards, with kills and cuts beside moves, purges and new views | 10,808 | passed |
| 59dcf7a7 | 1007 | A rolling upgrade from 6846099f with partitions and pauses, beside moves, purges and an archive, and then `archive claim` | 16,461 | passed |
| 55c87179 | 1008 | Control on machines of its own, with cuts of single links, lost answers and kills of a role | 11,303 | passed |
| 55c87179 | 1009 | Four abandonments that held back 71 to 590 events, two with `--show-rest`, each with a refill and beside purges. The order was judged until the rest was shown | 12,855 | passed |

The events do not count the further volume that some runs had, of which only the sums were judged.

## Sessions through restores

A second program keeps every session token that it ever gets, and tries a sample of them on both sides after each restart, restore, loss or abandonment. A read must show all that its token has written or seen, or get 409, and the token from a 409 must work.

| commit | seed | what happened | reads | result |
| --- | --- | --- | --- | --- |
| 8c7bfa31 | 1 | An upgrade from 6846099f, and then eight restores of both sides | 2,058 | no loss went untold, but find 3 |
| 8c7bfa31 | 2 | A lost side | 282 | The refill never ended, since the command did not yet record it at its source. That work was still under way |
| 8ea2e628 | 2 | Restores and four refills, with the command killed or run twice at once | 1,458 | no loss went untold, but find 4 |
| 55c87179 | 3 | An upgrade from 6846099f, five restores of both sides and two refills | 1,528 | no loss went untold. 91 reads got a 409 although all their events were there. That run did not record whether the refills explain them all |

## Finds

None lost an event or gave a wrong answer.

| | what happened | since |
| --- | --- | --- |
| 1 | A list store that has overflowed gives up its copies at the cutover, so a rollback waits until they fit in memory | It stays, as [a limit](../list-overflow.md) |
| 2 | After a kill, such a node rebuilt its shards in their slower form | The overflow was rewritten in 91241b1d. No later run killed such a node |
| 3 | After a cold backup was restored, sessions that had lost nothing got 409 | [Changed](../home-eras.md). The run with seed 1 was not repeated, so these runs do not show that it has ended |
| 4 | Of two `refill` commands at once, the overtaken one waited for ever | Changed in 3597e831, and not run again here |
| 5 | If control's leader cannot call the log nodes, and no cut has taken a write since control started, none ever does. All reads of that side then get 503 until the fault ends. It showed in both runs at 55c87179, where the log nodes' files gave control other ports. Release 0.9.3 answered every read in the same set-up | It is [a known issue](../../docs/known-issues.md). Its cause comes from reading, and no cut link was tried |

## Not tried

- A slow control leader. A log replica offers no new events after 2 s without an answer, and waits only 200 ms for each, so a longer round trip may now stop the cuts. The attempt met find 5 first.
- A zone that loses its disks, the replacement of its machines, and a second move with zones.
- Cold pages of the overflow, and wrong clocks.
- Whether `controls_old_disks_show_partitions_one_by_one` still fails on 0.9.3 with its thaw.
