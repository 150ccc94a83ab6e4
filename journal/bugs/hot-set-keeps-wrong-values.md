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
| Keep the set empty while the status shows a mismatch | Shipped in 0.7.0, as `MismatchWatch`. Control shows one for at least 3 s, so all sets were empty at once |
| **Count the cuts since the last mismatch, in control's records** | Chosen for 0.8.0 |

In 0.7.0 a gateway that had no status for 3 s might have missed a mismatch, and emptied its set too. So 3 s without control emptied all of a side's sets.
A second reading, by a model, found two gaps, neither of which was shown in a run. Control held a mismatch for 3 s only on the row store, and only in its leader's memory.
And a gateway noticed its gap only when the next status came, so a sibling could copy from it just before.

Now the count comes with the cuts themselves, and a set that began before the counted cuts is emptied. A set gives a sibling its values only at a cut that both have, so it has heard of every mismatch before that cut.
No timer is left. The price is that the sets of an idle cluster start again only with its next cut, after a mismatch and once after the upgrade.

## Live changes had no checksum

Only a replay's changes had one. A store's live steps are covered by the next verification, but nothing covers a set, so one changed packet stayed in it. That needs a link without TLS. Live changes for a gateway now carry checksums.

## The sets also hid faults from the tests

With every row copy wrong, 40 of 40 pages read right, from the sets. So the scripts about wrong copies now turn the sets off (`proof_lib.Linked`, but not its subclass `Deployed`).

## Tests

`faults/reads/hot_set_keeps_a_wrong_copys_text.py` and `faults/reads/garbled_live_changes_stay_in_a_hot_set.py` each failed twice without the fix, and passed their controls.
