# The other data center did not tell a session of its lost write

## Found by

A reading of [the eras](session-survives-old-disks-on-both-sides.md) by a model gave the lead, and the simulation showed two cases. Independent tests of the clients and of the operator's tools, by models, showed all five on real processes.

## How it showed

Each time a session got 200 or 404 without its acknowledged post, and no 409 later.

| case | script in `faults` |
| --- | --- |
| The west's disks went back, and the session polled the east while the link returned | `session_abroad_misses_its_loss_at_the_heal` |
| The east's control restarted in a later partition | `refill_hides_an_earlier_loss_from_a_session restart` |
| The west was refilled later | `refill_hides_an_earlier_loss_from_a_session` |
| The post was saved on a fork, after a wrong `vouch`, at a position that the east had another event for | `survivor_meets_a_forked_session` |
| All disks went back, the session had last read in the west, and it wrote in the east before the west was up | `write_after_old_disks_hides_a_sessions_loss` |

## Cause

The other side's eras were hearsay. Control polled them once a second and kept them in memory, so the mirror outran them and a restart forgot them. A refill began a new list, and wiped the sessions' stamps.
Where a gateway could not check a stamp, it let the session pass and stamped it anew.

## Fix

- The other side's eras come with its cuts, and control records them before any cut takes those events. The visible cut names the count of records, and a session with that side's stamp waits until its gateway has them.
- A list that kept less than this side has shown is of a fork, and is not recorded. The fork's sessions wait.
- A refilled side continues the survivor's record of its list. A fork's era is missing there, so its sessions get 409.
- A write never replaces the other side's stamp. It sets those positions aside for the next read.
- After a restart of both sides, a read with the other's stamp waits for that side's lengths, even while it counts as cut off.

| design not built | why not |
| --- | --- |
| refuse a fork's cuts along with its list | the right log can return under the fork's control, which keeps that list, and the mirror would stop for good |
| stamp every position with its home's era | it is simpler to check, but every session would then depend on the other side's list, and receipts would have to carry it |

It costs one commit of control for each change of the other side's list, and an optional last field in that entry and in the checkpoint. A write after a read in the other data center returns a joined token.
A session of an era that the other side never heard of gets 503 there while the link is cut, and one 409 after a refill, even if it lost nothing.

### Copies of different times

A reading of this fix gave a sixth case, `copies_of_different_times_hide_a_sessions_loss`, which an independent test of the clients also showed, in `copies_of_different_times_hide_a_loss`. Both sides went back, the west further, so it stopped and began no era. A session with its stamp on a position that the east had lost passed, also after the refill.

Control now records in which of its own eras the other side last served. That side cannot have seen what a later era saved, so its sessions are held against what those eras kept.
The first version did so while the other side was silent too. On paper that gave needless 409s just after a partition, so it now has to say that it has stopped, or be refilled.
While it was silent, such a session passed. That [was fixed later](copies-of-different-times-still-hide-a-loss.md).

It costs one more commit at each restart. If the west did take such events, but stopped before it had answered one call of the east's, its sessions get a needless 409.

## Test

In `SessionErasTest`, `theMirrorDoesNotOutrunTheNewsOfALoss` (one of its six timings), `aRestartInAPartitionForgetsNoLossOfTheOtherSide`, `norDoesARefill`, `copiesOfDifferentTimesHideNoLoss`, `theSoundSideServesNoSessionOfAFork` and
`aSideThatIsBackFirstHidesNoLossThatOnlyTheOtherCanTell` fail without the fix.
