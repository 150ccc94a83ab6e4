# A hot set kept wrong values that the stores had got rid of, or never had

These two bugs were never released.

## Found by

An independent test on real processes, by a model, with a link that changes a text on its way.

## A wrong copy's value outlived its repair

A page that missed took a text from a wrong row copy, and the set kept it. `verify` then found the mismatch and had the copies rebuilt, and 40 of 40 pages were still wrong, also after a rollback. Only the set's sample of one read in 128 would have noticed.

| option | verdict |
| --- | --- |
| Never take a store's values | A set that lacks some keys could then never learn a new post |
| Empty the set when a mismatch begins, and again when it ends | A gateway could copy the value back from a sibling that hears a moment later |
| **Keep the set empty while any mismatch shows** | Chosen. Control shows one for at least 3 s, so all sets are empty at once |

A gateway that has had no status for 3 s may have missed a mismatch, so it empties its set too. **That has a cost:** if control is down for 3 s, all of a side's sets are emptied, and one gateway replays the log.
A count of mismatches in control's records would avoid that, and is the better design. The rule for a gap has no test of its own.

A second reading, by a model, found two gaps that such a count would also close. Neither has been shown in a run, and each needs a wrong copy first.
Control holds a mismatch for 3 s only on the row store, and only in its leader's memory. And a gateway notices its gap only when the next status comes, so a sibling could copy from it just before.

## Live changes had no checksum

Only a replay's changes had one. A store's live steps are covered by the next verification, but nothing covers a set, so one changed packet stayed in it. That needs a link without TLS. Live changes for a gateway now carry checksums.

## The sets also hid faults from the tests

With every row copy wrong, 40 of 40 pages read right, from the sets. So the scripts about wrong copies now turn the sets off (`proof_lib.Linked`, but not its subclass `Deployed`).

## Tests

`faults/hot_set_keeps_a_wrong_copys_text.py` and `faults/garbled_live_changes_stay_in_a_hot_set.py` each failed twice without the fix, and passed their controls.
