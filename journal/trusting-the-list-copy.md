# What a rollback may free, and whom it may trust

Current. A rollback was one wish that meant three things: go back to the list store, free the row copies, and take the list copy's word. The last two could do harm, and now each has its own condition.

## The problems

**It freed the only live copies.** A model tried the live page of 0.9.3 in a browser. It held a move at `ready`, killed the list node, and pressed Roll back. The verified row copies were freed, and the page said that the list store serves while every read got 503.
Cut over would have ended the outage. A second move did the same once its source's nodes were dead.

**It let an outvoted copy serve.** Two row builds could bar a list copy, but any `rollback` lifted the bar. That is the very command which an operator gives when a move has failed, so a list node that computes wrongly went on serving.
If no two copies agreed, the list copy was not barred at all.

## Keeping the row copies

A rollback frees the row copies only once a list copy is live, and its node has reported since the shard last changed. The second condition is needed because control takes a dead node for live for up to 600 ms.
Until then the shard shows `rolling_back`, and `cutover` calls the rollback off. No record has a new field, since the wait follows from the wish and the reports.

| option | why not |
| --- | --- |
| Refuse the rollback | The specification says that it works from every state. The wish is also right once the list node returns |
| Let the row copies take over by themselves | The operator has just turned them down, perhaps because they answer wrongly |
| Record the wait as the phase `ROLLING_BACK` | Its way forward is a new backfill. A shard would forget that it was `ready`, where one verified copy may take over, or that it had `failed` |
| Keep unfinished replays too | A rollback is how an operator stops a backfill that makes the list store lag, and a list copy that lags is not live. A second move keeps them all the same, since its shards can only take over together |

A rollback before the cutover now takes one report of the list node, where it took none. The first version showed such a shard as `idle` for one round before its copies were freed, which `MoveTest` caught.
A list node can still die just after the row copies are freed. That is the list store's ordinary risk, and the page's dialog says that a rollback leaves one copy.

## Trust

A list copy that agrees with no row copy is barred until it does, or until `rollback --trust-list`. A plain rollback of a barred shard goes on building and comparing row copies, since only they can lift the bar. They cannot cut over, because every cutover needs the wish for it.
With the bar lifted by agreement, the rollback ends by itself.

**This reverses [an earlier fix](bugs/wrong-witnesses-undo-a-rollback.md).** An operator may roll back because the row nodes are faulty, and stop them. When one of them returns and differs, the shard now loses its reads, although its list copy is right.
Control cannot tell that from a wrong list copy, and a 503 is better than a wrong answer. To spare such an operator, a rollback with `--trust-list` keeps no witnesses.

A prototype also made every rollback without a live witness wait for the flag. Fourteen tests that roll back beside dead row nodes failed, as the specification's sentence would have. [A lone copy cannot be checked](limits-of-verification.md), so it serves.

The flag travels as a command's `cutover`, which every other rollback of every release sets. So no message changed, and the flag is part of the command's id. A leader of 0.9.3 lifts the bar for any rollback, until the upgrade reaches control.
Lifting a bar is recorded. The choice after a cutover is kept only in the leader's memory, for the few rounds until the epoch changes, and a new leader falls back on the safe side.

## Tests

`OnlyLiveCopiesTest`, `ServingListCopyTest` and `SecondMoveTest`. On real processes: `rollback_frees_the_only_live_copies`, `rollback_frees_a_second_moves_only_live_copies` and `plain_rollback_lets_an_outvoted_list_copy_serve`.
