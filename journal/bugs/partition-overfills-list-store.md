# Reads get 503 after both sides have filled while parted (open)

## Found by

The known issues of 0.4.0, from runs on a very busy machine.

## How it showed

Each data center had filled its half of the list store's room in a partition. When the link came back, a few reads got 503. `FullListStoreIT` repeated those reads until they passed, and
the script's first read came 10 s after the heal, so neither could show it.

## Cause

Not found, since at first it did not repeat. The heal brings each node to the end of its room at the mirror's full pace, so it may have been the [starved builds](deletes-stall-a-full-list-store.md) of a full store.

It did repeat later, in `FullListStoreIT` on two cores of a busy machine. Seven seconds after the heal the east's list node was not ready for 2.5 s, and two reads got 503 with `no replica could serve the posts and counters`.
The node logged no shortage.

## Fix

None of its own. The pages that are now kept for builds serve every kind of event.

## Test

`FullListStoreIT` now reads on both sides from the heal on, and takes only 200 or 404. It repeats no read after a 503, and has passed once and failed once on two cores.
`faults/partition_overfills_list_store.py` reads from the heal on too, and no read failed in its 40 s.
