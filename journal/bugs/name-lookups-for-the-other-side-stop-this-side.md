# Look-ups of the other side's names stopped this side

## Found by

An independent test of faults known from similar systems, by a model.

## How it showed

While the west's name server was dark, a restarted list node in the east could not be reached again, though its own name resolved at once.

## Cause

All look-ups queued for four threads, and each attempt to connect added one. A local name was answered only after its attempt had given up. The calls for a node's state shared those threads.

## Fix

`Names` has one look-up at a time for each name, on a thread of its own. After 100 ms, or if it fails, the caller takes the address that the name had last.

Cost: a thread for each name that is dark.

## Test

`NamesTest`. The class is new, so the failure without the fix is that of `faults/operations/name_lookups_for_the_other_side_stop_this_side.py`, which now passes.
