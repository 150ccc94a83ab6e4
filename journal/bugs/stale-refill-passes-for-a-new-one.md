Outdated: [a refill now begins at its source](../refill-begins-at-its-source.md), which replaces the hash and closes the open cases.

# A refill that its source had not accepted passes for a new one for ever

## Found by

A sweep of the simulation's overlapping procedures.

## How it showed

- A side's disks were copied while its refill waited for the link. That refill was started over, and ended. When the copies were put back later, the side refilled itself with no command, and served without
  its writes that were not yet mirrored. Its newest disks then counted as from before a refill. Putting them in and refilling saves those writes.
- `abandon` did not call off such a refill, so the side came back by itself. No answer was wrong.

## Cause

`Pairing.isAskedForARefill` took any refill that has not recorded an acceptance for one that an operator has just ordered. Nothing in the order said which state of the source it was given in.

A second case had the same effect: the copied refill was not started over, but ended. The source still named its lineage, so the copies simply ran it again.

## Fix

The lineage of a refill holds a hash of its source's lineage, its peer, and a count of the changes of that peer. Both sides check it, so any later abandonment or refill calls the order off. The count is in the top bits of the origin's version.
`abandon` raises it for a side that is abandoned already too, by the new call `call_off_refills`.

One more bit of the version says that the source has its present peer's refill on record. Disks of that lineage which lack the record have gone back.

In both cases the side answers nothing and says why. Its newest disks bring it back, and `refill` starts over. No stored format changes. A flag in `introduce` tells an earlier release's lineages apart, which are accepted as before.

Having the command repeat its word to the source was not built, because a refill would no longer go on by itself after a restart.

## What it costs

- A refill that release 0.9.2 ordered, and that was not accepted before its side was upgraded, must be ordered again. So must one that a source's leader of 0.9.2 accepted in the middle of the source's upgrade, if a newer leader takes over while the log is copied.
- The hash has 15 bits, so one stale order in 32,768 passes as before.
- **One case is open.** The source's state does not change if an operator undoes an order that it never heard of, by putting the earlier disks back. Copies that hold such an order still carry it out.
  Calling orders off at each restart of the peer would also hit a refill that is ordered just after one, which is the usual case.
- A review, by a model, found that the second of those refills is called off because release 0.9.2 keeps the bit of the former peer's refill. Nothing is lost, and a new order works.
  A bit in the lineage could tell who accepted the refill, but lineages of 0.9.2 have it at random. Half of their stale copies would then run again, so it was not built.

## Test

`RefillMarkTest` shows the refill that is called off, and is expected to fail. So is the open case of `StaleRefillTest`. The random runs now expect an abandonment to hold against every refill.
