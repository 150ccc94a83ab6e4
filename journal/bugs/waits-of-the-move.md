# A build or a digest that hung was waited for in silence

## Found by

A model, by reading, while it listed the waits below.

## How it showed

In control's tests, a node that stood still past the end of its fetch kept the move or the rollback waiting for ever, with `blocked` false. So did a digest that never ended. `--wait` then never returned.

## Cause

A build and a digest report no progress until they end, so control could not tell a long one from one that hangs, as on a disk that does not answer.

## Fix

A store node counts the steps of its paced work, and reports the count. A replay whose node takes no step for a minute, divided by the limit, counts as standing still, as a fetch already did.
The move goes on without it if it can, and is `blocked` otherwise. A digest that stands still makes its shard `blocked`, and is no witness for a rollback. Nodes of 0.5.0 report no count, and are waited for as before.

A time limit from the forecast was weighed. One large shard on a slow machine would have tripped it.

| who waits | for | way on | `blocked` when |
| --- | --- | --- | --- |
| any step | every store node's first report to a new leader | 3 s | |
| `start` | the failed copies to be freed | a dead node is passed over after 3 s | |
| `start` | low lag | 10 s | |
| `start` | disk | | at once, with `disk is short` |
| backfill | the row copies | a slow third is left out; a dead, full or still one too | fewer than two can go on |
| verification | the list copy's rebuild | separate row builds vouch for each other; others after 30 s | a held shard's list copy has no room |
| verification | digests | a slow row copy is left out before a cutover | the awaited ones are dead or stand still |
| verification | the rows behind a mismatch | 10 s | |
| cutover | the trial | it relents after 12 s, and stops the cutovers after 30 s | the goal is `stopped` then |
| cutover | two live row copies | | the others are dead, full or still |
| cutover | the other shards' last check | not for a blocked one | |
| mismatch | fresh replays | one for each store | they differ too, or a copy that differed is away |
| `finish` | a comparison with the list copy | not for a dead or full one | |
| `finish` | a mismatch to end, or a live row copy | | the awaited copies are stuck |
| `finish` | calm pages | a minute after the last cutover | |
| `rollback` | the list copy | `cutover` calls it off | its node is dead, full or still |
| `rollback` | a row copy as a witness | 10 s | the list copy's digest stands still |
| retreat | the list copy | it is called off if that is lost | |
| rebalance | the shard to be at rest | the shard's own wait | as that is |
| rebalance | the new copies, and two live ones before the old go | | their nodes are dead, full or still |
| `pause`, a hold | the operator | `resume`, `cutover` | the status shows the goal or the pause |
| any command | control's answer | 503 after 6 to 8 s | |

One wait has no end and is not `blocked`: copies that go on applying, and never catch up with the writes. `detail` names them, and flow control slows the writers only for copies that serve.

## Test

`EndlessWaitsTest.aBuildThatHangsIsBlockedAndALongOneIsNot`, `aRollbackWhoseBuildHangsIsBlocked` and `aDigestThatHangsIsBlockedAndALongOneIsNot`. Without the count, none is ever blocked.
