# A refill begins at its source

Current.

## The problem

In 0.9.3, `refill` gave its order only to the nodes of the lost side. They stored it, restarted, and introduced themselves to the source, which accepted them.
So the order lived on the very disks that a refill does not trust, and any copy of them could give it again.

[An earlier fix](bugs/stale-refill-passes-for-a-new-one.md) bound the order to the source's state, by a hash of 15 bits in the new lineage. It left three faults:

- An operator could undo an order that the source had never heard of, by putting the earlier disks back. The source's state did not change, so the hash still fitted. Copies that held the order then began the refill again, and the side served without the writes that it had taken since.
- One stale order in 32,768 fitted by chance.
- A source whose leader ran 0.9.2 could accept a refill and keep the mark of the one before. A later leader then called the sound refill off.

## Options

| option | what it does | why not |
| --- | --- | --- |
| a longer hash | ends the fits by chance | the source's state is the same before and after the undoing, so no hash of it can tell |
| call orders off whenever the other side restarts | ends the undone order | a refill is usually ordered just after such a restart |
| have the command repeat its word until the refill ends | disks begin nothing | a refill would stop with the command |
| **record the order at the source** | disks can go on with a refill, and never begin one | chosen |

## The design

`refill` draws the new lineage, and calls `invite_refill` on the source's control, which records that lineage as its peer. The call names the version of the origin that the command saw, so one that was held up cannot undo a later `abandon`.
The command then restarts the lost side's nodes. Nothing that the other side says makes a source take up a refill.

| what happens next | result |
| --- | --- |
| the command ends before it restarts a node | the old side stops when it meets the source, as after any refill. Running the command again starts over, even if that side still serves behind a cut link |
| the lost side gets its earlier disks back | they stop, and a refill saves their events |
| it gets copies from the start of the refill | they go on, if the source has yet to record the refill's end. Otherwise they say that it is called off |
| `abandon` | changes the source's peer, which calls the refill off. A side that is abandoned already needs no second record |
| the source's disks go back to before the record | the refill waits, and goes on when the newest disks return |

This deleted `PeerCount`, the hash, `call_off_refills`, `Pairing.isAskedForARefill`, and the record in which a refill noted its acceptance. Commit 6846099f last holds them in a release.

## A stopped source is told last

With `--from-stopped` the record also ends the source's stop, once the source has given up the cuts that its log lacks. If the lost side's old nodes still ran then, their word could stop it again.
Having the source ignore them for some seconds would have put a clock into a rule, and ignoring a stopped side for good would have cost a witness.

So with that flag the command restarts the lost side first, and records the refill once that side's control has the new lineage. This is as safe, since only the command's call begins a refill in either order. If the command ends in between, the restarted side waits, and its old logs are still on its disks.

I first chose the order by the source's state. `refill_from_stopped_never_ends` then failed once, with the source stopped again, and a second run got past that point. The likely cause is a source that still seemed to serve when the command looked, and found its loss after the record. The logs of that run were not kept.
With the order chosen by the flag, three runs of three passed.

## What I planned and left out

**A field for the last bit.** Bit 40 of the origin's version says that the source lists its peer's refill. An origin is stored without a length, and eras follow it in the same entry. A field would need a second kind of entry, and a writer for each kind until the cluster version is recorded. The bit is now private to `Origin`, and every stored record reads as before.

**A gate on the cluster version.** The source records nothing that 0.9.3 misreads. And a gate would refuse a refill just when it is needed, since a side that loses its data in the middle of an upgrade may keep the version from being recorded.
The command only requires that the source's control nodes are upgraded, since one of 0.9.3 lacks the call. No node of 0.9.2 can run beside this release, which ends the third fault.

## Cost

An abandonment now ends at the order, and not when the two sides next meet. If the refill then stands still, the survivor waits as in a partition, until the refill goes on or the side is abandoned again.

## Tests

`StaleRefillTest` has the undone order, each half of an interrupted command, and a call that was held up. `PairingTest` tries both halves in every order of seven steps, and the simulation's overlapping procedures draw the first half.
`faults/refill/copies_of_an_undone_refill_begin_it_again.py` shows the undone order on real processes.
