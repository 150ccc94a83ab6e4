# Three ways in which a wrong copy still serves

Open. Each needs a copy that has gone wrong, which the scripts get from a link that changes a text on its way.

## Found by

A model, while it mended [the verification before a cutover](copy-goes-wrong-before-its-cutover.md).

## How it showed

| script in `faults` | what happens |
| --- | --- |
| `rows_take_over_without_a_witness.py` | the list node is down, and row copies that are all wrong in one way agree and take over |
| `rebuilt_list_copy_serves_uncompared.py` | a rollback after `finish` hands the reads to a wrong list copy, and frees the right row copies |
| `wrong_rows_serve_on_beside_a_right_list_copy.py` | after the cutover all row copies go wrong in one way. `verify` shows it, and they serve until a rollback |

Each gets 10 wrong pages of 10, and passes with `control`.

## Cause

In the first there is no witness. In the others two stores disagree, and nothing says which is right.

## Fix

None was tried. These were weighed:

| case | possible fix | why it was left |
| --- | --- | --- |
| the first | wait for the list copy | a list node that is gone, or too small, would then be an outage without end |
| the second | compare before the handover | `rollback` must work from every state, above all when the row copies are the wrong ones. It would need a way for the operator to insist |
| the third | answer 503 | one wrong list copy, which serves nothing, would then stop a shard's reads |

## Test

The three scripts, which are expected to fail.
