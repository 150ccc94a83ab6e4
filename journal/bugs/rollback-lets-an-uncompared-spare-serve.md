# A rollback let a second list copy serve that was never compared

## Found by

A model, with a link that garbles one text on its way to one list node.

## How it showed

That node was frozen during the move, so the shard was verified with the other list copy. A rollback then freed the row copies. When the node returned, it served the wrong text, and nothing was left to compare it with.

## Cause

Control's record has one bit for all of a shard's list copies. A rollback keeps the row copies as witnesses only while that bit is clear, and the sound copy had set it.

## Fix

A rollback also keeps them while any list copy says in its last report that it has passed no verification, or while a new leader has not heard from a list node. It compares that copy when it is back, and gives up after an hour.
So a list copy that was replayed before the rollback ended is now compared too. The rollback itself does not wait, since it is also the way out of a sick row store. That left the seconds between the copy's return and its verdict, which [a bar has since closed](uncompared-list-copy-answers-until-its-verdict.md).

## Tests

`TwoListCopiesTest`, and the script `rollback_lets_an_uncompared_spare_serve`, which failed every time before.
