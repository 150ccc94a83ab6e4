# Deletes stall a full list store (open)

## Found by

The known issues of 0.4.0.

## How it showed

With the store 99% full, an import deletes a quarter of its posts, each with 150 followers. The list node stalls for about 3 s, and one to four of 1,500 reads get 503 after 2 s. It did so in every run. At 70% full, as `faults/deletes_kill_list_nodes.py` has it, no read fails.

## Cause

Each delete makes garbage in every follower's feed, and a full store has only its reserve for that. The cost shows in no lag until the pages are gone, so flow control has let thousands more deletes through by then. Why the stall then lasts for seconds is not known.

## Fix

None. Two tries failed, one run each, and neither was kept:

- Control slowed bulk writes while a store that had been 98% full shrank by over 0.1% in a period. The import took 84 s in place of about 50, and two reads still failed.
- The node gave up its old versions after 300 ms of a stall, in place of 3 s. Two reads still failed, on one side.

The runs also led to [a crash in the same state](copy-held-back-after-it-was-chosen.md).

## Test

`faults/deletes_stall_a_full_list_store.py` shows it.
