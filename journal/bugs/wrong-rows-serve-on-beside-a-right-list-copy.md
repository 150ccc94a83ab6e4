# Row copies that all went wrong served on beside a right list copy

## Found by

A model, while it mended [the verification before a cutover](copy-goes-wrong-before-its-cutover.md).

## How it showed

After the cutover, a link changed a text on its way to all three row nodes. `verify` showed the mismatch, and 10 pages of 10 stayed wrong until a rollback.

## Cause

Row copies that had once matched the list copy outvoted it. But they share their code and their source of live changes, so their number proves nothing.

## Fix

Row copies never outvote a list copy. The shard answers 503, and `Arbiter` lets the log decide: it has the list copy replayed, and then the row copies that still differ from it. Ties are decided in the same way.
If two fresh replays differ, the shard is `blocked`. The operator then mends a machine, or chooses the list copy with a `rollback`.

| weighed | why not |
| --- | --- |
| Only answer 503 | One wrong list copy, which serves nothing, would stop the shard's reads until an operator came |
| Replay the row copies first | It keeps the way back, but drops three copies on the word of one, which is the likelier to be wrong |
| One fresh row copy as the witness | A fault that lasts, in the row store's code, would confirm itself |
| Let `cutover` choose the row copies | It is sent for all shards to lift a stop, so it would choose by accident |
| Free all row copies at once | Built first. One is now kept, so the serving store is never without a holder. The fresh ones outvote it |

It costs availability. A wrong list copy stops its shard's reads for one replay and a comparison, and wrong row copies for two. If the list node dies meanwhile, they stop until it is back or replaced.
A small shard is mended within a second, so the status shows a mismatch for 3 s at least, or `verify --wait` could miss it.
Nothing new is recorded: a new leader begins again with the list copy.

## Test

`ArbiterTest` checks at every step that no wrong copy is readable, also under random commands and changes of leader. With the control of 7803ca8, 25 of its 29 cases fail.
`faults/verification/wrong_rows_serve_on_beside_a_right_list_copy.py` passes, and now also requires right pages within 20 s.

Nine tests relied on a mismatch that lasts, or on the row copies serving through it:

| test | change |
| --- | --- |
| five in `MismatchTest`, `MoveTest.aMismatchKeepsTheListCopy`, `FinalChecksTest.copiesThatTookOver...` | the fault now spoils every replay too, so the mismatch still lasts. The row copies must now answer nothing |
| `MismatchTest.aWrongNewcomer...` | the recorded mismatch must end at the same moment as before, and the status shows it for its 3 s |
| `SplitClusterTest.listCopiesCannotOutvoteTheServingCopies` | the row copies must never be freed, and must serve once the list copies are replayed |
